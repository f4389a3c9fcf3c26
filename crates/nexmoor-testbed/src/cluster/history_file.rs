//! The history file. Agents append to it directly only if the run can resume, and otherwise through the launcher,
//! since thousands of writers form a lock convoy on one file.
//!
//! Whole lines go in one `write` in append mode, so they survive a SIGKILL of either process and never
//! interleave. A kill or a power loss inside a write leaves a fragment, on which nothing has acted yet.

use std::fs::{self, File, OpenOptions};
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;

use serde::de::IgnoredAny;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::history::{HistoryEvent, HistoryFormat, HistoryParser};

/// Every line starts with this. It occurs nowhere else: strings escape their quotes, and input fields are numbers.
const LINE_PREFIX: &[u8] = b"{\"type\":\"";

#[derive(Clone)]
pub(super) struct HistoryWriter {
    file: Arc<File>,
}

impl HistoryWriter {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { file: Arc::new(OpenOptions::new().append(true).open(path)?) })
    }

    /// Returns a writer to the pipe that the launcher passes to [`Self::relay_events`].
    pub fn from_standard_output() -> io::Result<Self> {
        Ok(Self { file: Arc::new(io::stdout().as_fd().try_clone_to_owned()?.into()) })
    }

    /// Appends the complete lines of `pipe` until it closes.
    pub async fn relay_events(self, mut pipe: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut buffer = Vec::new();
        loop {
            buffer.reserve(2048);
            if pipe.read_buf(&mut buffer).await? == 0 {
                return Ok(());
            }
            if let Some(last_index) = buffer.iter().rposition(|byte| *byte == b'\n') {
                (&*self.file).write_all(buffer.drain(..=last_index).as_slice())?;
            }
        }
    }

    pub fn append_event(&self, format: &HistoryFormat, event: &HistoryEvent) -> io::Result<()> {
        self.append_events(format, std::slice::from_ref(event))
    }

    pub fn append_events(&self, format: &HistoryFormat, events: &[HistoryEvent]) -> io::Result<()> {
        let mut lines = Vec::new();
        events.iter().try_for_each(|event| format.write_event(&mut lines, event))?;
        self.append_lines(&lines)
    }

    pub fn append_lines(&self, lines: &[u8]) -> io::Result<()> {
        (&*self.file).write_all(lines)
    }

    pub fn sync_events(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

/// Returns the complete event at the end of `line`, without any fragment before it.
fn find_event(line: &[u8]) -> Option<&[u8]> {
    let start = line.windows(LINE_PREFIX.len()).rposition(|window| window == LINE_PREFIX)?;
    Some(&line[start..])
        .filter(|event| event.ends_with(b"\n") && serde_json::from_slice::<IgnoredAny>(event).is_ok())
}

/// Removes the fragments from a history that no process is writing.
pub(super) fn remove_fragments(path: &Path) -> io::Result<()> {
    let content = fs::read(path)?;
    let events: Vec<_> = content.split_inclusive(|byte| *byte == b'\n').filter_map(find_event).collect();
    if events.iter().map(|event| event.len()).sum::<usize>() == content.len() {
        return Ok(());
    }
    super::work_directory::replace_file(path, &events.concat())
}

/// Follows a history while it grows.
pub struct HistoryReader {
    reader: BufReader<File>,
    parser: HistoryParser,
    line: Vec<u8>,
}

impl HistoryReader {
    pub(super) fn open(path: &Path, format: HistoryFormat) -> io::Result<Self> {
        Ok(Self {
            reader: BufReader::new(File::open(path)?),
            parser: HistoryParser::new(format),
            line: Vec::new(),
        })
    }

    /// Returns the events that were completed since the last call. It skips fragments, and events that name a
    /// device or a stage that only a later manifest has.
    pub fn read_new_events(&mut self) -> io::Result<Vec<HistoryEvent>> {
        let mut events = self.read_new_lines()?;
        events.extend(self.parser.derive_reads());
        Ok(events)
    }

    /// Returns the `replica_read` events that follow from the history, and that it lacks.
    pub(super) fn derive_missing_reads(mut self) -> io::Result<Vec<HistoryEvent>> {
        self.read_new_lines().map(|_| self.parser.derive_reads())
    }

    fn read_new_lines(&mut self) -> io::Result<Vec<HistoryEvent>> {
        let mut events = Vec::new();
        while self.reader.read_until(b'\n', &mut self.line)? > 0 && self.line.ends_with(b"\n") {
            let text = find_event(&self.line).and_then(|event| std::str::from_utf8(event).ok());
            events.extend(text.and_then(|text| self.parser.parse_line(text).ok()?));
            self.line.clear();
        }
        Ok(events)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_relay_joins_split_lines_and_drops_a_final_fragment() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let pipe = AsyncReadExt::chain(&b"first\nsec"[..], &b"ond\nthi"[..]);
        HistoryWriter::open(file.path()).unwrap().relay_events(pipe).await.unwrap();
        assert_eq!(fs::read_to_string(file.path()).unwrap(), "first\nsecond\n");
    }

    #[test]
    fn fragments_are_removed_and_the_events_after_them_are_kept() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("history.jsonl");
        let event = "{\"type\":\"traffic\",\"node\":1,\"cycle\":0,\"sent_bytes\":5}\n";
        fs::write(&path, format!("{event}{}{event}\0\0\0\n\0{event}{}", &event[..30], event.trim_end()))
            .unwrap();
        remove_fragments(&path).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), event.repeat(3));
    }
}
