//! Infers the broker's size limit. In MQTT 3.1.1 a broker states none, and closes the connection at a larger packet.
//!
//! Invariant: a message that the broker refuses for its size is sent in a shorter form, so that it blocks no later one.
//! Dropped connections can cause a wrong limit, so no limit removes a field of a `delivery`, which is sent only once.

use std::time::{Duration, Instant};

use serde_json::{Map, Value};

use crate::messages::Message;

/// The consecutive connections that must end at an untried size, since one may end by chance.
const MAX_FAILURE_COUNT: u32 = 2;
/// After this time a full message is tried again, since the limit may have been raised or inferred wrongly.
const LIMIT_LIFETIME: Duration = Duration::from_secs(3600);
/// No broker refuses a message of this size for its size. It exceeds a `result` or a `cycle` of the built-in workflow.
const MIN_LIMIT_BYTES: usize = 768;
/// A shortened payload keeps these fields, which include all of a `delivery`.
const REQUIRED_FIELDS: [&str; 10] = [
    "cycle",
    "start_utc",
    "device",
    "farm",
    "allocated",
    "released",
    "delivered",
    "unconfirmed",
    "state",
    "is_truncated",
];

#[derive(Default)]
pub(crate) struct SizeLimit {
    /// The largest [`Message::count_bytes`] to send, and when that was inferred.
    limit: Option<(usize, Instant)>,
    /// The largest size that the broker has acknowledged on the current connection.
    acknowledged_bytes: usize,
    /// The smallest untried size at which one of the latest connections has ended, and the number of those connections.
    failures: Option<(usize, u32)>,
    notice: Option<String>,
}

/// Halves the largest of the `fields` if it is a list, and otherwise removes it. Returns `None` if none is left.
fn shorten_fields(fields: &mut Map<String, Value>) -> Option<()> {
    let optional_fields = fields.iter_mut().filter(|(name, _)| !REQUIRED_FIELDS.contains(&name.as_str()));
    match optional_fields.max_by_key(|(_, value)| value.to_string().len())? {
        (_, Value::Array(elements)) if !elements.is_empty() => elements.truncate(elements.len() / 2),
        (name, _) => {
            let name = name.clone();
            fields.remove(&name);
        }
    }
    fields.insert("is_truncated".into(), true.into());
    Some(())
}

impl SizeLimit {
    /// Starts a connection. Returns whether a short message must first show that the broker accepts any.
    pub fn start_connection(&mut self) -> bool {
        self.acknowledged_bytes = 0;
        self.failures.is_some()
    }

    /// Shortens the payload of `message` to the limit.
    pub fn shorten_message(&self, message: &mut Message) {
        let Some((max_bytes, _)) = self.limit.filter(|(_, time)| time.elapsed() < LIMIT_LIFETIME) else {
            return;
        };
        if message.count_bytes() > max_bytes
            && let Ok(mut fields) = serde_json::from_str::<Map<String, Value>>(&message.payload)
        {
            while message.count_bytes() > max_bytes && shorten_fields(&mut fields).is_some() {
                message.payload = Value::from(fields.clone()).to_string();
            }
        }
    }

    /// Returns whether a message of `byte_count` must be sent alone, so that the end of the connection can be attributed to it.
    pub fn is_untried(&self, byte_count: usize) -> bool {
        byte_count > self.acknowledged_bytes
    }

    pub fn record_acknowledgment(&mut self, byte_count: usize) {
        self.acknowledged_bytes = self.acknowledged_bytes.max(byte_count);
        self.failures.take_if(|(failed_bytes, _)| *failed_bytes <= byte_count);
    }

    /// Takes the end of the connection while only a message of the untried `byte_count` to `topic` was unacknowledged.
    pub fn record_failure(&mut self, topic: &str, byte_count: usize) {
        if byte_count <= MIN_LIMIT_BYTES {
            return;
        }
        let (failed_bytes, mut failure_count) = self.failures.unwrap_or((byte_count, 0));
        failure_count += u32::from(self.acknowledged_bytes > 0);
        self.failures = Some((failed_bytes.min(byte_count), failure_count));
        if failure_count >= MAX_FAILURE_COUNT {
            let max_bytes = (byte_count / 2).max(self.acknowledged_bytes).max(MIN_LIMIT_BYTES);
            (self.limit, self.failures) = (Some((max_bytes, Instant::now())), None);
            self.notice = Some(format!(
                "warning: the broker closes the connection at a message of {byte_count} bytes to {topic}, so messages \
                 above {max_bytes} bytes are truncated; raise the broker's size limit"
            ));
        }
    }

    /// Returns, once, the warning about a new limit.
    pub fn take_notice(&mut self) -> Option<String> {
        self.notice.take()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_repeated_failures_on_working_connections_truncate_a_message() {
        let payload =
            json!({"cycle": 7, "device_count": 4000, "devices": vec!["a device"; 4000]}).to_string();
        let mut message = Message { topic: "nexmoor/problems".into(), payload, is_retained: true };
        let (mut limit, byte_count) = (SizeLimit::default(), message.count_bytes());
        for is_working in [false, false, true, true] {
            assert_eq!(message.count_bytes(), byte_count);
            limit.start_connection();
            is_working.then(|| limit.record_acknowledgment(30));
            limit.record_failure(&message.topic, byte_count);
            limit.shorten_message(&mut message);
        }
        let fields: Value = serde_json::from_str(&message.payload).unwrap();
        assert!(message.count_bytes() <= byte_count / 2 && fields["devices"][0] == "a device");
        assert_eq!((&fields["is_truncated"], &fields["device_count"]), (&json!(true), &json!(4000)));
    }

    /// Returns whether `payload` is unchanged after three working connections have ended at it.
    fn is_unchanged_after_failures(payload: &Value) -> bool {
        let mut message =
            Message { topic: "nexmoor/a".into(), payload: payload.to_string(), is_retained: false };
        let mut limit = SizeLimit::default();
        for _ in 0..3 {
            limit.start_connection();
            limit.record_acknowledgment(30);
            limit.record_failure(&message.topic, message.count_bytes());
        }
        limit.shorten_message(&mut message);
        serde_json::from_str::<Value>(&message.payload).unwrap() == *payload
    }

    #[test]
    fn dropped_connections_truncate_neither_a_result_nor_any_delivery() {
        assert!(is_unchanged_after_failures(&json!({"cycle": 7, "values": vec![0.123456789; 40]})));
        let builder = crate::messages::MessageBuilder::new("nexmoor".into()).unwrap();
        let delivery = builder.build_delivery(7, 0.0, [&"d".repeat(2000), "farm"], &Default::default());
        assert!(is_unchanged_after_failures(&serde_json::from_str(&delivery.payload).unwrap()));
    }
}
