//! Times that recur on the calendar, such as the resets of an allotment.

use alloc::format;
use alloc::string::String;
use core::str::FromStr;

const DAY_S: i64 = 86_400;
const MEAN_MONTH_S: i64 = 146_097 * DAY_S / 4800;
/// Every offset is within half of this of 0.
const OFFSET_RANGE_S: i64 = 1 << 23;
/// From Thursday, the first day of Unix time.
const WEEKDAYS: [&str; 7] = ["thursday", "friday", "saturday", "sunday", "monday", "tuesday", "wednesday"];
const EXPECTED_FORMAT: &str = "expected never, every 12h, daily, weekly monday, monthly 1 or yearly 04-01, with a day \
    of at most 28, and optionally a time such as 06:00 and an offset such as UTC-08:00";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Length {
    Unlimited,
    Seconds(i64),
    /// The number of months, and the first one from 0.
    Months(i64, i64),
}

/// Divides Unix time into periods.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Recurrence {
    length: Length,
    /// The seconds by which each period starts after a multiple of its length, or after the start of its month in UTC.
    offset_s: i64,
}

fn parse_integer(text: &str, range: core::ops::RangeInclusive<i64>) -> Option<i64> {
    text.parse()
        .ok()
        .filter(|integer| range.contains(integer) && text.bytes().all(|byte| byte.is_ascii_digit()))
}

/// Parses `HH:MM` or `HH` into seconds.
fn parse_time_s(text: &str) -> Option<i64> {
    let (hours, minutes) = text.split_once(':').unwrap_or((text, "0"));
    Some(3600 * parse_integer(hours, 0..=23)? + 60 * parse_integer(minutes, 0..=59)?)
}

fn parse_recurrence(text: &str) -> Option<Recurrence> {
    let mut words = text.split_whitespace().peekable();
    let kind = words.next()?;
    let has_argument = !["never", "daily"].contains(&kind);
    let argument = words.next_if(|word| has_argument && !word.contains(':') && !word.starts_with("utc"));
    let (length, day_count) = match kind {
        "never" => (Length::Unlimited, 0),
        "every" => {
            let mut units = [("s", 1), ("m", 60), ("h", 3600), ("d", DAY_S)].into_iter();
            let (count, unit_s) =
                units.find_map(|(unit, unit_s)| Some((argument?.strip_suffix(unit)?, unit_s)))?;
            (Length::Seconds(parse_integer(count, 1..=1 << 30)? * unit_s), 0)
        }
        "daily" => (Length::Seconds(DAY_S), 0),
        "weekly" => {
            let weekday = WEEKDAYS.iter().position(|name| *name == argument.unwrap_or("monday"))?;
            (Length::Seconds(7 * DAY_S), weekday as i64)
        }
        "monthly" => (Length::Months(1, 0), parse_integer(argument.unwrap_or("1"), 1..=28)? - 1),
        "yearly" => {
            let (month, day) = argument.unwrap_or("01-01").split_once('-')?;
            (Length::Months(12, parse_integer(month, 1..=12)? - 1), parse_integer(day, 1..=28)? - 1)
        }
        _ => return None,
    };
    let time_s =
        words.next_if(|word| !word.starts_with("utc") && word.contains(':')).map_or(Some(0), parse_time_s)?;
    let zone_s = match words.next().unwrap_or("utc").strip_prefix("utc")?.split_at_checked(1) {
        None => 0,
        Some(("+", time)) => parse_time_s(time)?,
        Some(("-", time)) => -parse_time_s(time)?,
        Some(_) => return None,
    };
    words.next().is_none().then_some(Recurrence { length, offset_s: day_count * DAY_S + time_s - zone_s })
}

impl FromStr for Recurrence {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let recurrence = text.is_ascii().then(|| parse_recurrence(&text.to_ascii_lowercase())).flatten();
        recurrence.ok_or_else(|| format!("found {text:?}; {EXPECTED_FORMAT}"))
    }
}

/// Returns the months from January of the year 0 to `unix_day`, by the Gregorian calendar.
fn count_months(unix_day: i64) -> i64 {
    // Counted from 1 March of the year 0, each leap day is the last of its year, century and 400 years.
    let day = unix_day + 719_468;
    let century = (4 * day + 3).div_euclid(146_097);
    let day = day - 146_097 * century / 4;
    let year = (4 * day + 3) / 1461;
    12 * (100 * century + year) + (5 * (day - 1461 * year / 4) + 2) / 153 + 2
}

impl Recurrence {
    /// Returns a positive integer that holds a hash of the length, the first month and the offset.
    pub fn to_code(&self) -> f64 {
        let (length, first_month) = match self.length {
            Length::Unlimited => ([0, 0], 0),
            Length::Seconds(length_s) => ([length_s, 0], 0),
            Length::Months(count, first) => ([0, count], first),
        };
        let hash = crate::crypto::Digest::compute("recurrence", &length).to_short() % (1 << 24);
        ((hash as i64 * 12 + first_month) * OFFSET_RANGE_S + OFFSET_RANGE_S / 2 + self.offset_s) as f64
    }

    /// Returns the recurrence of `code`, if it is another one of the same length. Each of its periods has the number of this
    /// one's period that starts nearest to it.
    pub fn align_former(&self, code: f64) -> Option<Self> {
        let (code, own_code) = (code as i64, self.to_code() as i64);
        (code != own_code && code / (12 * OFFSET_RANGE_S) == own_code / (12 * OFFSET_RANGE_S))
            .then_some(())?;
        let offset_s = code % OFFSET_RANGE_S - OFFSET_RANGE_S / 2;
        let count_periods = |shift_s: i64, length_s: i64| (shift_s + length_s / 2).div_euclid(length_s);
        Some(match self.length {
            Length::Unlimited => *self,
            Length::Seconds(length_s) => Self {
                offset_s: offset_s - length_s * count_periods(offset_s - self.offset_s, length_s),
                ..*self
            },
            Length::Months(count, own_first) => {
                let first = code / OFFSET_RANGE_S % 12;
                let shift_s = (first - own_first) * MEAN_MONTH_S + offset_s - self.offset_s;
                let first = first - count * count_periods(shift_s, count * MEAN_MONTH_S);
                Self { length: Length::Months(count, first), offset_s }
            }
        })
    }

    /// Returns the number of the period that holds the Unix time `time_s`.
    pub fn locate_period(&self, time_s: u64) -> i64 {
        let time_s = time_s.min(1 << 50) as i64 - self.offset_s;
        match self.length {
            Length::Unlimited => 0,
            Length::Seconds(length_s) => time_s.div_euclid(length_s),
            Length::Months(count, first) => {
                (count_months(time_s.div_euclid(DAY_S)) - first).div_euclid(count)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_starts_exactly_at_its_time() {
        // Monday, 1 March 2027; 1 March 2028, after a leap day; and 1 March 2100, after none.
        let [monday_s, leap_s, century_s] = [1_803_859_200, 1_835_481_600, 4_107_542_400];
        for (text, start_s, length_day_count) in [
            ("daily", monday_s, 1),
            ("Daily 06:30 UTC-8", monday_s + 14 * 3600 + 1800, 1),
            ("every 2d", monday_s, 2),
            ("weekly", monday_s, 7),
            ("weekly tuesday 01:00 UTC+01:00", monday_s + 86_400, 7),
            ("monthly", leap_s, 31),
            ("monthly", century_s - 28 * 86_400, 28),
            ("monthly 15", leap_s - 15 * 86_400, 29),
            ("yearly 03-01", monday_s, 366),
        ] {
            let (recurrence, end_s) =
                (text.parse::<Recurrence>().unwrap(), start_s + length_day_count * 86_400);
            let periods =
                [start_s - 1, start_s, end_s - 1, end_s].map(|time_s| recurrence.locate_period(time_s));
            assert_eq!(periods.map(|period| period - periods[0]), [0, 1, 1, 2], "{text}");
        }
    }

    #[test]
    fn a_former_offset_numbers_its_periods_as_the_nearest_present_ones() {
        let [daily, early, weekly] =
            ["daily 23:00", "daily 01:00", "weekly"].map(|text| text.parse::<Recurrence>().unwrap());
        let (former, noon_s) = (daily.align_former(early.to_code()).unwrap(), 1_803_859_200 + 12 * 3600);
        assert_eq!(former.locate_period(noon_s), daily.locate_period(noon_s));
        assert_eq!(former.locate_period(noon_s + 12 * 3600) + 1, daily.locate_period(noon_s + 12 * 3600));
        assert_eq!([daily, weekly].map(|other| daily.align_former(other.to_code())), [None; 2]);
    }

    #[test]
    fn a_reset_that_moves_across_the_end_of_a_month_or_a_year_happens_once() {
        // Each time lies between the two resets: 28 February, 30 March, 30 December and 15 April 2027.
        let march_s = 1_803_859_200;
        for (earlier, later, between_s) in [
            ("yearly 02-28 23:58", "yearly 03-01", march_s - 60),
            ("monthly 28", "monthly 1", march_s + 29 * 86_400),
            ("yearly 12-28", "yearly 01-02", march_s + 304 * 86_400),
            ("yearly 04-01", "yearly 05-01", march_s + 45 * 86_400),
        ] {
            let [earlier, later] = [earlier, later].map(|text| text.parse::<Recurrence>().unwrap());
            let count_resets = |former: Recurrence, present: Recurrence| {
                let former = present.align_former(former.to_code()).unwrap();
                present.locate_period(between_s + 20 * 86_400) - former.locate_period(between_s)
            };
            assert_eq!([count_resets(earlier, later), count_resets(later, earlier)], [0, 1], "{earlier:?}");
        }
    }

    #[test]
    fn an_ambiguous_time_is_refused() {
        for text in [
            "",
            "daily 6",
            "daily 24:00",
            "monthly 31",
            "yearly 4/1",
            "every 0s",
            "weekly mon",
            "daily PST",
            "daily utc€",
        ] {
            assert!(text.parse::<Recurrence>().is_err(), "{text}");
        }
    }
}
