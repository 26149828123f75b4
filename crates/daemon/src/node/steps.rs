//! Tells a step in a measurement from its noise.

use jiff::Timestamp;

/// A measurement that is still moving after this many readings is taken as it stands.
const MOST_READINGS: u8 = 5;

/// A step is larger than both of these: an amount, and a share of the smaller value.
#[derive(Clone, Copy)]
pub struct Threshold(pub f64, pub f64);

impl Threshold {
    /// Infinity stands for a value that is not known.
    pub fn parts(self, a: f64, b: f64) -> bool {
        (a - b).abs() > self.0.max(self.1 * a.min(b))
    }
}

pub struct Step {
    pub began: Timestamp,
    pub from: f64,
    pub to: f64,
}

/// The level follows only steps, so a slow drift adds up to one.
pub struct Level {
    level: f64,
    last: f64,
    /// When readings left the level, and how many there have been since.
    away: Option<(Timestamp, u8)>,
}

impl Level {
    pub fn new(level: f64) -> Self {
        Self { level, last: level, away: None }
    }

    pub fn is_steady(&self) -> bool {
        self.away.is_none()
    }

    /// A step takes two readings away from the level, and is given once they have come to rest.
    pub fn read(&mut self, time: Timestamp, value: f64, threshold: Threshold) -> Option<Step> {
        let last = std::mem::replace(&mut self.last, value);
        let (began, readings) = self.away.take().unwrap_or((time, 0));
        if !threshold.parts(self.level, value) {
            return None;
        }
        let at_rest = readings > 0 && !Threshold(threshold.0 / 4.0, threshold.1 / 4.0).parts(last, value);
        if at_rest || readings >= MOST_READINGS {
            return Some(Step { began, from: std::mem::replace(&mut self.level, value), to: value });
        }
        self.away = Some((began, readings + 1));
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn steps(readings: &[f64]) -> Vec<(i64, f64, f64)> {
        let mut level = Level::new(readings[0]);
        let read = |(&value, second)| {
            level.read(Timestamp::from_second(second).unwrap(), value, Threshold(1.0, 0.2))
        };
        readings.iter().zip(0..).filter_map(read).map(|it| (it.began.as_second(), it.from, it.to)).collect()
    }

    #[test]
    fn noise_and_spikes_are_no_steps_and_a_ramp_is_one() {
        let unknown = f64::INFINITY;
        assert_eq!(steps(&[35.0, 38.0, 33.0, 90.0, 35.0, 36.0]), []);
        assert_eq!(steps(&[35.0, 35.0, 60.0, 100.0, 119.0, 120.0, 121.0]), [(2, 35.0, 120.0)]);
        assert_eq!(steps(&[10.0, 11.0, 11.9, 12.3, 12.7, 13.0]), [(3, 10.0, 12.7)]);
        assert_eq!(steps(&[1.0, 9.0, 20.0, 9.0, 20.0, 9.0, 20.0]), [(1, 1.0, 20.0)]);
        assert_eq!(
            steps(&[unknown, unknown, 5.0, 5.0, unknown, unknown]),
            [(2, unknown, 5.0), (4, 5.0, unknown)]
        );
    }
}
