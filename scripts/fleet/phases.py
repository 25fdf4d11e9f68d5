"""The phases of the test on one machine.

Invariant: each decision depends only on the flags and on the barriers, so all machines take the same steps.
"""

import logging
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from coordination import Coordinator, sleep_until
from database import Database, Document, check_progress
from generator import Generator, Population, merge_summaries
from local_nodes import LocalNodes
from observer import Observer
from options import Options, Phase
from results import ResultFile, count_requests, is_rate_held

SLOTS_PER_PLAYER = 75
MARKET_PLAYERS_PER_SERVER = 10
WARMUP_SECONDS = 5
# The leaves of a freshly filled table have yet to be balanced for this traffic.
FIRST_WARMUP_SECONDS = 15
RATE_STEP_FACTOR = 0.7
MAX_SEARCH_STEP_COUNT = 6
OVERLOAD_FACTORS = [0.5, 2, 2, 0.5, 5, 5, 0.5]
OVERLOAD_CONCURRENCY_FACTOR = 16
# An open loop has the connections for about one second of its requests, within these limits. After a stall, the
# handshakes of more would take a generator thread's whole core for many seconds.
MIN_CONNECTION_COUNT, MAX_CONNECTIONS_PER_THREAD = 256, 2048
REQUESTS_PER_ITEM_WRITE = 2
# A fill that stalls ends before another machine takes over its share, so that it cannot reset accounts later.
# The last batches of a share are those of the slowest group, which can refuse them for over a minute.
FILL_STALL_SECONDS = 240
FILL_TAKEOVER_SECONDS = 300
VERIFY_TAKEOVER_SECONDS = 45
VERIFY_CONCURRENCY = 32
WARM_TIMEOUT_SECONDS = 120
# Nodes are killed and started again at these fractions of their phase.
KILL_FRACTION, RESTART_FRACTION = 0.2, 0.8
# The machines that merge the results of a verification.
VERDICT_MACHINE_COUNT = 3


class PhaseRunner:
    def __init__(
        self, options: Options, database: Database, coordinator: Coordinator, nodes: LocalNodes, results: ResultFile
    ) -> None:
        self._options = options
        self._database = database
        self._coordinator = coordinator
        self._nodes = nodes
        self._results = results
        self._generator = Generator(options)
        self._observer = Observer(options, database)
        name, server_count = options.name, options.count_servers()
        self._game = Population("purlane", (f"{name}-large", f"{name}-small"), options.players * server_count)
        self._market = Population("hot-item", (f"{name}-market",), MARKET_PLAYERS_PER_SERVER * server_count)
        self._populations = [self._game]
        if any(phase.name == "hot-item" for phase in options.phases):
            self._populations.append(self._market)
        self._write_rate = options.write_rate * server_count
        self._peak_write_rate = 1.0
        self._warmup_seconds = FIRST_WARMUP_SECONDS
        self._agreement = coordinator.pass_barrier({})
        self._deadline = self._agreement.start_at + options.time_limit

    def run_phase(self, phase: Phase) -> None:
        if phase.name in ("fill", "verify") or self._has_time_for(phase):
            logging.info("phase %s starts at unix_time=%d", phase.name, self._agreement.start_at)
            getattr(self, f"_run_{phase.name.replace('-', '_')}")(phase)
        else:
            logging.info("phase %s is skipped because of --time-limit", phase.name)

    def wait_for_other_machines(self) -> None:
        """Returns once the others have had time to read the last barrier."""
        sleep_until(self._agreement.start_at)

    def _run_idle(self, phase: Phase) -> None:
        self._measure_step(phase, {})

    def _run_fill(self, phase: Phase) -> None:
        if self._options.fill_warm_rate and self._is_observer():
            self._observer.wait_for_groups()
        self._create_tables(self._populations, self._options.fill_warm_rate * self._options.count_servers())
        servers_per_generator = math.ceil(self._options.count_servers() / self._generator.process_count)
        concurrency = self._options.fill_concurrency * servers_per_generator
        # A fill repeats a failed batch later, and meanwhile writes to other groups.
        flags = f"--phases=fill --max-attempts=1 --concurrency={concurrency * self._options.generator_threads}"
        deadline_flag = f" --fill-deadline={self._agreement.start_at + phase.seconds}" if phase.seconds else ""
        filled_counts = {}

        def fill_share(index: int) -> Document | None:
            def should_cancel() -> bool:
                return index != self._generator.process_index and self._coordinator.is_share_complete(index)

            for population in self._populations:
                summary = self._generator.run_bench(
                    population, index, flags + deadline_flag, FILL_STALL_SECONDS, should_cancel
                )
                if summary is None:
                    return None
                if population is self._game:
                    filled_counts[index] = summary.get("filled_item_count") or 0
            return {}

        step = self._share_work(phase, FILL_TAKEOVER_SECONDS, fill_share, work_name="fill")
        self._finish_step(step | {"filled_counts": filled_counts})

    def _run_search(self, phase: Phase) -> None:
        for _ in range(MAX_SEARCH_STEP_COUNT):
            if not self._has_time_for(phase) or self._try_rate(phase, dict):
                return

    def _run_hold(self, phase: Phase) -> None:
        end_at = self._agreement.start_at + self._warmup_seconds + phase.seconds

        def count_leaves() -> Document:
            return self._observer.count_leaves(self._game.tables, end_at) if self._is_observer() else {}

        self._try_rate(phase, count_leaves)

    def _run_peak(self, phase: Phase) -> None:
        self._measure_step(phase, {self._game: f"--concurrency={self._options.concurrency}"}, self._take_warmup())
        self._peak_write_rate = max(1.0, self._agreement.totals.get("item_write_count", 0) / phase.seconds)

    def _run_overload(self, phase: Phase) -> None:
        rates = ",".join(f"{factor * self._peak_write_rate:.1f}" for factor in OVERLOAD_FACTORS)
        flags = f"--write-rate={rates} --concurrency={OVERLOAD_CONCURRENCY_FACTOR * self._options.concurrency}"
        loads = {self._game: f"{flags} --max-attempts=1 --max-backlog=0.02 --connect-at-once"}
        self._measure_step(phase, loads, step_count=len(OVERLOAD_FACTORS))

    def _run_viral(self, phase: Phase) -> None:
        loads = {replace(self._game, workload="viral"): self._build_rate_flags(self._write_rate)}
        self._measure_step(phase, loads, side_task=lambda: self._watch_heat(self._game, phase))

    def _run_hot_item(self, phase: Phase) -> None:
        self._measure_step(phase, self._build_game_load() | {self._market: f"--rate={self._options.hot_item_rate}"})

    def _run_coordinator_loss(self, phase: Phase) -> None:
        """Every gateway coordinates transactions, so this kills the nodes of 1% of the machines, in one zone."""
        victims = self._options.list_victims()
        machine_indexes = list(range(max(0, victims[0] - len(victims)), victims[0]))
        self._measure_step(phase, self._build_game_load(), side_task=lambda: self._kill_nodes(machine_indexes, phase))

    def _run_controller_loss(self, phase: Phase) -> None:
        """Kills the nodes on a majority of the controller's machines."""
        machines = self._observer.describe_cluster().get("controller_machines", []) if self._is_observer() else []
        majority = machines[: len(machines) // 2 + 1]
        self._pass_barrier({f"controller_{rank}": index for rank, index in enumerate(majority)})
        machine_indexes = list(self._agreement.totals.values())
        self._measure_step(phase, self._build_game_load(), side_task=lambda: self._kill_nodes(machine_indexes, phase))

    def _run_zone_outage(self, phase: Phase) -> None:
        """The generators of the other zones send the whole load, as clients use the nodes that they can reach."""
        options = self._options
        zone = options.get_zone(options.list_victims()[0])
        logging.info("cut off the servers of %s during this phase, and reconnect them before its end", zone)
        senders = [
            index for index in options.list_generators() if options.client_count or options.get_zone(index) != zone
        ]
        write_rate = self._write_rate * self._generator.process_count / len(senders)
        self._measure_step(
            phase, {self._game: self._build_rate_flags(write_rate)} if options.machine_index in senders else {}
        )

    def _run_machine_loss(self, phase: Phase) -> None:
        victims = self._options.list_victims()
        logging.info("destroy the machines with indexes %d to %d during this phase", victims[0], victims[-1])
        # The repair may outlast the phase, and is saved with a later one.
        repair: Document = {}
        if self._is_observer():
            arguments = (self._agreement.start_at, repair)
            threading.Thread(target=self._observer.watch_repair, args=arguments, daemon=True).start()
        self._measure_step(phase, self._build_game_load(), side_task=lambda: {"repair": repair})

    def _run_verify(self, phase: Phase) -> None:
        flags = f"--phases=verify --concurrency={VERIFY_CONCURRENCY * self._options.generator_threads}"

        def verify_share(index: int) -> Document | None:
            summaries = {}
            for population in self._populations:
                summary = self._generator.run_bench(
                    population, index, flags, should_cancel=self._coordinator.is_work_redundant
                )
                if summary is None or summary["verification"] is None:
                    return None
                summaries[population.workload] = summary
            return summaries

        step = self._share_work(phase, VERIFY_TAKEOVER_SECONDS, verify_share)
        if self._options.machine_index in sorted(self._agreement.machine_indexes)[:VERDICT_MACHINE_COUNT]:
            shares = self._coordinator.list_share_results()
            step["verdicts"] = {}
            for workload in shares[0]:
                merged, text = merge_summaries(self._options.coppice, [share[workload] for share in shares])
                step["verdicts"][workload] = {"is_verified": merged["verified"], "text": text}
                step["verdicts"][workload]["item_count"] = merged["verification"]["item_count"]
                logging.info("verdict on %s: %s", workload, text.replace("\n", ". "))
        self._finish_step(step)

    def _run_warm_table(self, phase: Phase) -> None:
        self._run_new_table(phase, is_warm=True)

    def _run_new_table(self, phase: Phase, is_warm: bool = False) -> None:
        options = self._options
        write_rate = options.write_rate * options.count_servers()
        min_player_count = self._generator.process_count * options.generator_threads
        # Arrivals are random, so a generator may need more than the mean number of slots.
        player_count = 2 * min_player_count + math.ceil(1.3 * write_rate * phase.seconds / SLOTS_PER_PLAYER)
        population = Population("load", (f"{options.name}-new-{self._agreement.start_at}",), player_count)
        self._create_tables([population], math.ceil(write_rate) if is_warm else 0)
        loads = {population: f"--write-rate={write_rate}"}
        self._measure_step(phase, loads, side_task=lambda: self._watch_heat(population, phase))

    def _has_time_for(self, phase: Phase) -> bool:
        return self._agreement.start_at + phase.seconds <= self._deadline

    def _is_observer(self) -> bool:
        """The first machines are seeds and lead the controller, and the last ones are destroyed."""
        indexes = sorted(self._agreement.machine_indexes)
        return self._options.machine_index == indexes[len(indexes) // 3]

    def _pass_barrier(self, counters: dict[str, int]) -> None:
        self._agreement = self._coordinator.pass_barrier(counters)

    def _build_game_load(self) -> dict[Population, str]:
        return {self._game: self._build_rate_flags(self._write_rate)}

    def _build_rate_flags(self, write_rate: float) -> str:
        request_rate = round(REQUESTS_PER_ITEM_WRITE * write_rate / self._generator.process_count)
        max_count = MAX_CONNECTIONS_PER_THREAD * self._options.generator_threads
        concurrency = min(max(request_rate, MIN_CONNECTION_COUNT), max_count)
        return f"--write-rate={write_rate} --concurrency={concurrency}"

    def _take_warmup(self) -> int:
        seconds = self._warmup_seconds
        self._warmup_seconds = WARMUP_SECONDS
        return seconds

    def _try_rate(self, phase: Phase, side_task: Callable[[], Document]) -> bool:
        """Returns whether the current rate is held. If not, a test with a search lowers it for the later steps."""
        self._measure_step(phase, self._build_game_load(), self._take_warmup(), side_task=side_task)
        # A lower rate would not bring back the load of a lost generator.
        present_generators = self._agreement.machine_indexes.intersection(self._options.list_generators())
        offered_rate = self._write_rate * max(len(present_generators), 1) / self._generator.process_count
        is_held = is_rate_held(self._agreement.totals, offered_rate * phase.seconds)
        if not is_held and any(other.name == "search" for other in self._options.phases):
            self._write_rate *= RATE_STEP_FACTOR
        return is_held

    def _watch_heat(self, population: Population, phase: Phase) -> Document:
        if not self._is_observer():
            return {}
        return self._observer.watch_heat(population.tables[0], self._agreement.start_at, phase.seconds)

    def _kill_nodes(self, machine_indexes: list[int], phase: Phase) -> Document:
        if self._options.machine_index not in machine_indexes:
            return {}
        sleep_until(self._agreement.start_at + KILL_FRACTION * phase.seconds)
        self._nodes.kill_nodes()
        kill_second = time.time() - self._agreement.start_at
        time.sleep((RESTART_FRACTION - KILL_FRACTION) * phase.seconds)
        self._nodes.start_nodes()
        return {"kill_second": round(kill_second, 1)}

    def _create_tables(self, populations: list[Population], warm_write_rate: int) -> None:
        """The observer creates the tables. If it fails or is late, the next barrier's observer tries again."""

        def create_population(population: Population) -> bool:
            limit = f"--split-size={self._options.small_leaf_size}"
            flags = "--phases=create"
            if warm_write_rate and population is not self._market:
                flags += f" --warm-write-rate={warm_write_rate}"
            return bool(self._generator.run_bench(population, 0, flags, WARM_TIMEOUT_SECONDS)) and all(
                self._database.run_command("admin", "set-limits", table, limit) for table in population.tables[1:]
            )

        started_at = time.time()
        while True:
            is_created = self._is_observer() and all(map(create_population, populations))
            self._pass_barrier({"created_count": int(is_created)})
            if self._agreement.totals["created_count"]:
                return
            check_progress(started_at, self._options.stall_timeout, "the tables cannot be created")

    def _share_work(
        self, phase: Phase, timeout: float, run_share: Callable[[int], Document | None], work_name: str | None = None
    ) -> Document:
        """Completes the shares of all generators, and returns the record of the step."""
        started_at, first_metrics = time.time(), self._nodes.read_metrics()
        share_count, own_index = self._generator.process_count, self._generator.process_index
        step: Document = {"phase": phase.name, "player_count": self._game.player_count}

        def time_share(index: int) -> Document | None:
            result = run_share(index)
            if index == own_index:
                step["share_seconds"] = round(time.time() - started_at)
                step["share_attempt_count"] = step.get("share_attempt_count", 0) + 1
            return result

        is_read_only = phase.name == "verify"
        self._coordinator.complete_shares(share_count, own_index, timeout, time_share, work_name, is_read_only)
        step["time_series"] = self._nodes.build_time_series(first_metrics)
        return step | {"seconds": round(time.time() - started_at), "metrics": self._nodes.measure_since(first_metrics)}

    def _measure_step(
        self,
        phase: Phase,
        loads: dict[Population, str],
        warmup_seconds: int = 0,
        step_count: int = 1,
        side_task: Callable[[], Document] = dict,
    ) -> None:
        """Runs a generator with the flags of each of `loads`, and `side_task`, whose result joins the step's record."""
        start_at, index, seconds = self._agreement.start_at, self._generator.process_index, step_count * phase.seconds
        schedule = f"--phases=run --start-at={start_at} --warmup={warmup_seconds} --duration={phase.seconds}"
        step: Document = {"phase": phase.name, "seconds": seconds, "warmup_seconds": warmup_seconds}

        def time_run(population: Population, process_index: int) -> Document | None:
            summary = self._generator.run_bench(population, process_index, f"{schedule} {loads[population]}")
            step["end_seconds"] = round(time.time() - start_at - warmup_seconds, 1)
            return summary

        with ThreadPoolExecutor(len(loads) + 1) as executor:
            side_result = executor.submit(side_task)
            runs = [executor.submit(time_run, population, index) for population in loads if index is not None]
            step["metrics"] = self._nodes.measure_period(start_at + warmup_seconds, seconds)
        step["lags"] = self._nodes.list_lags(start_at + warmup_seconds, seconds)
        step["summaries"] = [summary for run in runs if (summary := run.result())]
        self._finish_step(step | side_result.result())

    def _finish_step(self, step: Document) -> None:
        step["start_at"] = self._agreement.start_at
        step["write_rate"] = self._write_rate
        step["max_intent_ms"] = self._nodes.get_max_intent_ms()
        step["max_disk_bytes"] = self._nodes.get_max_disk_bytes()
        step["stopped_node_count"] = self._nodes.count_stopped_nodes()
        if step["stopped_node_count"]:
            logging.info("a node has stopped by itself, and is started again: %s", self._nodes.list_log_problems()[-1:])
            self._nodes.start_nodes()
        if self._is_observer():
            step["cluster"] = self._observer.describe_cluster()
        self._results.add_step(step)
        self._pass_barrier(count_requests(step.get("summaries", [])))
        self._results.save_results(self._nodes.list_log_problems())
        rates = {name: round(count / max(step["seconds"], 1), 1) for name, count in self._agreement.totals.items()}
        machine_count = len(self._agreement.machine_indexes)
        logging.info("phase %s ended on %d machines; per second: %s", step["phase"], machine_count, rates)
