//! Offers one thread's share of the load, in an open or a closed loop.
//!
//! Invariant: in an open loop, arrival times do not depend on the server, and latency counts from the arrival. Requests
//! in flight and the age of the backlog are bounded; a request that leaves the backlog unsent counts as failed.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::{sleep, sleep_until};

use crate::arguments::BenchArguments;
use crate::client::Exchange;
use crate::report::{Completion, Recorder};
use crate::schedule::Schedule;
use crate::timer::ArrivalTimer;

/// Arrivals closer together than this share one wake-up, which costs more than a request.
const MIN_WAKE_INTERVAL: Duration = Duration::from_micros(200);
const INITIAL_TASK_LIMIT: u32 = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// One thread's source of requests.
pub(crate) trait Traffic: 'static {
    /// Sends the next request and checks its answer. Returns `None` if no request could be formed.
    async fn execute_request(self: &Rc<Self>, exchange: &mut Exchange, elapsed_fraction: f64) -> Option<Completion>;

    /// Returns whether the run should end before its schedule does.
    fn is_exhausted(&self) -> bool;

    /// Receives the requests per second of all processes, offered or measured.
    fn set_total_rate(&self, _requests_per_second: f64) {}
}

/// One thread's share of the load.
#[derive(Clone, Copy)]
pub(crate) struct LoadShare {
    /// The number of threads, in all processes, that divide the schedule's rate.
    pub thread_count: u32,
    pub concurrency: u32,
    pub max_backlog: Duration,
    /// The limit on requests in flight at the start of an open loop. It grows to `concurrency`.
    pub initial_concurrency: u32,
}

impl LoadShare {
    pub fn new(arguments: &BenchArguments, thread_count: u32, concurrency: u32) -> Self {
        let initial_concurrency =
            if arguments.connect_at_once { concurrency } else { concurrency.min(INITIAL_TASK_LIMIT) };
        Self { thread_count, concurrency, max_backlog: arguments.max_backlog, initial_concurrency }
    }
}

struct Driver<T> {
    traffic: Rc<T>,
    schedule: Schedule,
    share: LoadShare,
    recorder: RefCell<Recorder>,
    backlog: RefCell<VecDeque<Instant>>,
    /// Each starts a waiting task with an arrival. The last one is used first, because its state is in the CPU's cache.
    idle_tasks: RefCell<Vec<oneshot::Sender<Instant>>>,
    /// The tasks that are not idle.
    task_count: Cell<u32>,
}

/// Runs `traffic` to the end of `schedule` and waits for the requests in flight.
pub(crate) async fn drive_traffic<T: Traffic>(
    traffic: &Rc<T>,
    schedule: &Schedule,
    share: LoadShare,
    recorder: Recorder,
) -> Result<()> {
    let driver = Rc::new(Driver {
        traffic: traffic.clone(),
        schedule: schedule.clone(),
        share,
        recorder: RefCell::new(recorder),
        backlog: RefCell::default(),
        idle_tasks: RefCell::default(),
        task_count: Cell::new(0),
    });
    sleep_until(schedule.start.into()).await;
    let ticker = spawn_local(driver.clone().flush_every_second());
    if schedule.rates == [None] {
        let clients = (0..share.concurrency).map(|_| spawn_local(driver.clone().run_closed_loop_client()));
        futures_util::future::try_join_all(clients).await?;
    } else {
        driver.generate_arrivals().await?;
    }
    // Each call ends by its own timeouts, so this wait is bounded.
    while driver.task_count.get() > 0 {
        sleep(POLL_INTERVAL).await;
    }
    driver.idle_tasks.take();
    ticker.abort();
    driver.recorder.borrow_mut().finish_run();
    Ok(())
}

impl<T: Traffic> Driver<T> {
    /// Also tells the traffic the rate that is really sent, which under overload is below the offered one.
    async fn flush_every_second(self: Rc<Self>) {
        let mut peak_rate: f64 = 0.0;
        for second in self.schedule.start.elapsed().as_secs() + 1.. {
            sleep_until((self.schedule.start + Duration::from_secs(second)).into()).await;
            let answered_count = self.recorder.borrow_mut().flush_second(second);
            let measured_rate = answered_count as f64 * f64::from(self.share.thread_count);
            peak_rate = peak_rate.max(measured_rate);
            let sent_rate = match self.schedule.rates[self.schedule.get_step_index(Instant::now()).unwrap_or(0)] {
                None => measured_rate,
                Some(offered_rate) if self.backlog.borrow().is_empty() => offered_rate,
                Some(offered_rate) => offered_rate.min(peak_rate),
            };
            if answered_count > 0 {
                self.traffic.set_total_rate(sent_rate);
            }
        }
    }

    async fn run_closed_loop_client(self: Rc<Self>) {
        let mut exchange = Exchange::default();
        let end = self.schedule.get_end();
        loop {
            let now = Instant::now();
            if now >= end || self.traffic.is_exhausted() {
                return;
            }
            if !self.execute_request(&mut exchange, now).await {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Generates Poisson arrivals. A process that starts late skips the arrivals that it missed.
    async fn generate_arrivals(self: &Rc<Self>) -> Result<()> {
        let timer = ArrivalTimer::new()?;
        let mut rng = fastrand::Rng::new();
        let mut step_start = Instant::now();
        let mut task_limit = self.share.initial_concurrency;
        for (index, &total_rate) in self.schedule.rates.iter().flatten().enumerate() {
            self.traffic.set_total_rate(total_rate);
            let mean_gap_seconds = f64::from(self.share.thread_count) / total_rate;
            let mut draw_gap = || Duration::from_secs_f64(-(1.0 - rng.f64()).ln() * mean_gap_seconds);
            let step_end = self.schedule.get_step_start(index + 1);
            let mut arrival = step_start + draw_gap();
            let mut now = step_start;
            while now < step_end {
                timer.sleep_until(arrival.max(now + MIN_WAKE_INTERVAL).min(step_end)).await?;
                if self.traffic.is_exhausted() {
                    return Ok(());
                }
                now = Instant::now();
                while arrival <= now && arrival < step_end {
                    self.backlog.borrow_mut().push_back(arrival);
                    arrival += draw_gap();
                }
                self.start_tasks(&mut task_limit);
                self.drop_expired_arrivals(now);
            }
            step_start = step_start.max(step_end);
        }
        Ok(())
    }

    /// Starts tasks for the backlog, and raises the task limit by one if it is in the way.
    ///
    /// A task above the previous maximum opens a connection, which costs as much CPU as many requests. Opening one for
    /// each request after a short stall would prolong the stall, so the limit grows only once per wake-up.
    fn start_tasks(self: &Rc<Self>, task_limit: &mut u32) {
        let mut backlog = self.backlog.borrow_mut();
        if self.task_count.get() as usize + backlog.len() > *task_limit as usize {
            *task_limit = (*task_limit + 1).min(self.share.concurrency);
        }
        while let Some(arrival) = backlog.pop_front_if(|_| self.task_count.get() < *task_limit) {
            self.task_count.set(self.task_count.get() + 1);
            match self.idle_tasks.borrow_mut().pop() {
                Some(sender) => _ = sender.send(arrival),
                None => drop(spawn_local(self.clone().serve_arrivals(arrival))),
            }
        }
    }

    fn drop_expired_arrivals(&self, now: Instant) {
        let mut backlog = self.backlog.borrow_mut();
        while let Some(arrival) = backlog.pop_front_if(|arrival| now - *arrival > self.share.max_backlog) {
            self.recorder.borrow_mut().record_drop(arrival);
        }
    }

    /// Serves `first_arrival`, then the backlog until it is empty, and then waits for the next arrival.
    async fn serve_arrivals(self: Rc<Self>, first_arrival: Instant) {
        let mut exchange = Exchange::default();
        let mut next_arrival = Some(first_arrival);
        while let Some(arrival) = next_arrival {
            if !self.execute_request(&mut exchange, arrival).await && !self.traffic.is_exhausted() {
                self.recorder.borrow_mut().record_drop(arrival);
            }
            if !self.backlog.borrow().is_empty() {
                self.drop_expired_arrivals(Instant::now());
            }
            next_arrival = self.backlog.borrow_mut().pop_front();
            if next_arrival.is_none() {
                let (sender, receiver) = oneshot::channel();
                self.idle_tasks.borrow_mut().push(sender);
                self.task_count.set(self.task_count.get() - 1);
                next_arrival = receiver.await.ok();
            }
        }
    }

    /// Returns whether a request was sent.
    async fn execute_request(&self, exchange: &mut Exchange, arrival: Instant) -> bool {
        let completion = self.traffic.execute_request(exchange, self.schedule.get_elapsed_fraction(arrival)).await;
        exchange.release_response();
        completion.inspect(|completion| self.recorder.borrow_mut().record_completion(arrival, completion)).is_some()
    }
}
