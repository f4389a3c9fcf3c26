//! A [`Channel`] whose PHY and MAC run in an ns-3 process. `channel.cc` defines the line protocol.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, BufWriter, Lines, Write};
use std::path::Path;
use std::process::{ChildStdin, ChildStdout, Command, Stdio};

use anyhow::{Context, bail};
use nexmoor_core::NodeId;
use nexmoor_plan::Deployment;
use nexmoor_testbed::radio::{Channel, Stations};
use nexmoor_testbed::time::{Microseconds, to_microseconds, to_seconds};

/// The ns-3 time of the simulator's time 0. It exceeds any warm-up, as ns-3 has no negative times.
const TIME_OFFSET: Microseconds = 86_400_000_000;

struct Frame {
    sender: NodeId,
    receiver: NodeId,
    bytes: Vec<u8>,
    /// A MAC retry of a delivered frame is not delivered again.
    is_delivered: bool,
}

pub struct Ns3Channel {
    input: BufWriter<ChildStdin>,
    output: Lines<BufReader<ChildStdout>>,
    frame_overhead_bytes: usize,
    /// The frames that ns-3 has not been told of, with their send times.
    new_frames: Vec<(Microseconds, Frame)>,
    queued_frames: HashMap<u32, Frame>,
    frame_count: u32,
    now: Microseconds,
}

impl Ns3Channel {
    /// Starts `program`, which exits when this value closes its standard input.
    pub fn start_process(program: &Path, deployment: &Deployment, seed: u64) -> anyhow::Result<Self> {
        let child = Command::new(program)
            .arg(format!("--mac-retry-count={}", deployment.radio.mac_retry_count))
            .arg(format!("--RngRun={seed}"))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .with_context(|| format!("cannot start {}", program.display()))?;
        let mut input = BufWriter::new(child.stdin.expect("stdin is piped"));
        writeln!(input, "N {}", deployment.devices.len())?;
        for link in &deployment.links {
            writeln!(input, "L {} {}", link.nodes[0].0, link.nodes[1].0)?;
        }
        Ok(Self {
            input,
            output: BufReader::new(child.stdout.expect("stdout is piped")).lines(),
            frame_overhead_bytes: deployment.radio.frame_overhead_bytes.into(),
            new_frames: Vec::new(),
            queued_frames: HashMap::new(),
            frame_count: 0,
            now: -TIME_OFFSET,
        })
    }

    fn submit_frames(&mut self, stations: &mut dyn Stations) -> anyhow::Result<()> {
        for (time, frame) in self.new_frames.drain(..) {
            let start_s = stations.get_radio(frame.sender).get_transmit_time(to_seconds(time));
            let (start, index) = (to_microseconds(start_s) + TIME_OFFSET, self.frame_count);
            let byte_count = frame.bytes.len() + self.frame_overhead_bytes;
            writeln!(self.input, "S {start} {} {} {byte_count} {index}", frame.sender.0, frame.receiver.0)?;
            self.queued_frames.insert(index, frame);
            self.frame_count += 1;
        }
        Ok(())
    }

    /// Applies the link's loss, delay and faults to a decoded frame. Returns whether the MAC receives it.
    fn propagate_frame(
        frame: &mut Frame,
        is_acknowledgment: bool,
        now_s: f64,
        stations: &mut dyn Stations,
    ) -> bool {
        let (sender, receiver) = (frame.sender, frame.receiver);
        if is_acknowledgment {
            return stations.get_radio(receiver).propagate_frame(now_s, now_s, sender, vec![0]).count() > 0;
        }
        let deliveries =
            stations.get_radio(sender).propagate_frame(now_s, now_s, receiver, frame.bytes.clone());
        let mut deliveries = deliveries.peekable();
        let is_received = deliveries.peek().is_some();
        if is_received && !std::mem::replace(&mut frame.is_delivered, true) {
            deliveries.for_each(|delivery| stations.deliver_frame(sender, delivery));
        }
        is_received
    }

    fn exchange_events(&mut self, end: Microseconds, stations: &mut dyn Stations) -> anyhow::Result<()> {
        self.submit_frames(stations)?;
        writeln!(self.input, "R {}", end + TIME_OFFSET)?;
        let parse_time = |text: &str| text.parse().map(|time: Microseconds| to_seconds(time - TIME_OFFSET));
        loop {
            self.input.flush()?;
            let line = self.output.next().context("the process closed its standard output")??;
            match line.split(' ').collect::<Vec<_>>()[..] {
                ["E"] => return Ok(()),
                ["T", time, device, byte_count] => stations
                    .get_radio(NodeId(device.parse()?))
                    .count_bytes(parse_time(time)?, byte_count.parse()?),
                ["F", _, index] => drop(self.queued_frames.remove(&index.parse()?)),
                [kind @ ("D" | "A"), time, index] => {
                    let frame = self.queued_frames.get_mut(&index.parse()?).context("unknown frame index")?;
                    let is_received = Self::propagate_frame(frame, kind == "A", parse_time(time)?, stations);
                    writeln!(self.input, "{}", u8::from(is_received))?;
                }
                _ => bail!("unexpected line {line:?}"),
            }
        }
    }
}

impl Channel for Ns3Channel {
    fn enqueue_frame(&mut self, time: Microseconds, sender: NodeId, receiver: NodeId, bytes: Vec<u8>) {
        self.new_frames.push((time, Frame { sender, receiver, bytes, is_delivered: false }));
    }

    fn get_next_time(&self) -> Microseconds {
        let queue_time = if self.queued_frames.is_empty() { Microseconds::MAX } else { self.now };
        self.new_frames.iter().map(|(time, _)| *time).fold(queue_time, Microseconds::min)
    }

    fn run_until(&mut self, end: Microseconds, stations: &mut dyn Stations) {
        self.exchange_events(end, stations).expect("the ns-3 process failed");
        self.now = end;
    }
}
