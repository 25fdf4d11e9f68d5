//! Player popularity: Zipf(0.9), with the head flattened so that no player exceeds a write rate.
//!
//! The player of rank r, from 1, gets the integral of `max(x, knee)^-0.9` from r - 0.5 to r + 0.5. The inverse of that
//! integral has a closed form, so a sample needs no table.

const EXPONENT: f64 = 0.9;
const LOWER_BOUND: f64 = 0.5;
/// The knee at which the first rank has its exact Zipf weight of 1.
const MIN_KNEE: f64 = 0.8;
/// 500 item writes/s, less a margin for random variation.
const MAX_PLAYER_WRITE_RATE: f64 = 470.0;

#[derive(Clone, Copy)]
pub(crate) struct Popularity {
    player_count: u32,
    knee: f64,
    head_density: f64,
    head_mass: f64,
    total_mass: f64,
    knee_integral: f64,
}

fn integrate_density(x: f64) -> f64 {
    x.powf(1.0 - EXPONENT) / (1.0 - EXPONENT)
}

impl Popularity {
    /// Returns the distribution for `write_rate` item writes per second over all players. It is uniform if even that
    /// exceeds the limit per player.
    pub fn new(player_count: u32, write_rate: f64) -> Self {
        let mut low_knee = MIN_KNEE;
        let mut high_knee = f64::from(player_count) + LOWER_BOUND;
        for _ in 0..50 {
            let candidate = Self::with_knee(player_count, (low_knee + high_knee) / 2.0);
            if candidate.head_density / candidate.total_mass * write_rate > MAX_PLAYER_WRITE_RATE {
                low_knee = candidate.knee;
            } else {
                high_knee = candidate.knee;
            }
        }
        Self::with_knee(player_count, high_knee)
    }

    fn with_knee(player_count: u32, knee: f64) -> Self {
        let head_density = knee.powf(-EXPONENT);
        let knee_integral = integrate_density(knee);
        let head_mass = (knee - LOWER_BOUND) * head_density;
        let total_mass = head_mass + integrate_density(f64::from(player_count) + LOWER_BOUND) - knee_integral;
        Self { player_count, knee, head_density, head_mass, total_mass, knee_integral }
    }

    pub fn sample_player(&self, rng: &mut fastrand::Rng) -> u32 {
        let mass = rng.f64() * self.total_mass;
        let offset = if mass < self.head_mass {
            mass / self.head_density
        } else {
            ((mass - self.head_mass + self.knee_integral) * (1.0 - EXPONENT)).powf(1.0 / (1.0 - EXPONENT)) - LOWER_BOUND
        };
        (offset as u32).min(self.player_count - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample_write_rates(write_rate: f64) -> Vec<f64> {
        const SAMPLE_COUNT: u32 = 4_000_000;
        let popularity = Popularity::new(10_000, write_rate);
        let mut rng = fastrand::Rng::with_seed(1);
        let mut rates = vec![0.0; 10_000];
        for _ in 0..SAMPLE_COUNT {
            rates[popularity.sample_player(&mut rng) as usize] += write_rate / f64::from(SAMPLE_COUNT);
        }
        rates
    }

    #[test]
    fn test_popularity_follows_zipf_below_the_limit() {
        let rates = sample_write_rates(1000.0);
        for rank in [1, 2, 10, 100] {
            let ratio = rates[rank - 1] / rates[4] / (5.0 / rank as f64).powf(EXPONENT);
            assert!((0.93..1.07).contains(&ratio), "rank={rank}, ratio={ratio}");
        }
    }

    #[test]
    fn test_hottest_player_is_just_below_the_limit() {
        for write_rate in [20_000.0, 250_000.0] {
            let max_rate = sample_write_rates(write_rate).into_iter().fold(0.0, f64::max);
            assert!((450.0..500.0).contains(&max_rate), "write_rate={write_rate}, max_rate={max_rate}");
        }
    }
}
