//! Runs the channels of a mesh in virtual time, on real directories.

mod disks;
mod formats;
mod revocation;
mod spreading;
mod staging;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use ed25519_dalek::SigningKey;
use tempfile::TempDir;

use crate::*;

const ARM: u16 = 40;
const X86_64: u16 = 62;
const PERIOD: Duration = Duration::from_secs(300);
const WISUN: Radio = Radio {
    max_frame_bytes: 1200,
    frame_overhead_bytes: 100,
    byte_airtime: Duration::from_nanos(53_333),
    duty_cycle: 1.0,
};
/// An executable with this content fails its check.
const FAULTY_MARK: &[u8] = b"faulty";

fn build_key(seed: u8) -> SigningKey {
    SigningKey::from_bytes(&[seed; 32])
}

fn get_recovery_key() -> SigningKey {
    build_key(200)
}

fn get_operator_key() -> SigningKey {
    build_key(201)
}

fn describe_operator_key(generation: u8) -> OperatorKey {
    OperatorKey {
        public_key: build_key(201 + generation).verifying_key().to_bytes(),
        generation: generation.into(),
    }
}

/// Returns an ELF header for `machine`, followed by `content`.
fn build_executable(machine: u16, content: &[u8]) -> Vec<u8> {
    let mut header = [0; 64];
    header[..7].copy_from_slice(b"\x7fELF\x02\x01\x01");
    header[18..20].copy_from_slice(&machine.to_le_bytes());
    [&header, content].concat()
}

fn generate_content(seed: u32, byte_count: usize) -> Vec<u8> {
    let mut content = vec![0; byte_count];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut content);
    content
}

fn sign_executables(key: &SigningKey, number: u32, executables: &[Vec<u8>]) -> (ReleaseId, Vec<u8>) {
    sign_for_generation(key, 0, number, executables)
}

fn sign_for_generation(
    key: &SigningKey,
    generation: u8,
    number: u32,
    executables: &[Vec<u8>],
) -> (ReleaseId, Vec<u8>) {
    let directory = TempDir::new().unwrap();
    let paths = Vec::from_iter((0..executables.len()).map(|index| directory.path().join(index.to_string())));
    paths.iter().zip(executables).for_each(|(path, content)| fs::write(path, content).unwrap());
    build_release(key, describe_operator_key(generation), number, &paths).unwrap()
}

/// Returns release `number`, with 3 blocks for each of two targets.
fn sign_release(number: u32) -> (ReleaseId, Vec<u8>) {
    let executables =
        [ARM, X86_64].map(|machine| build_executable(machine, &generate_content(number, 40_000)));
    sign_executables(&get_recovery_key(), number, &executables)
}

fn count_file_bytes(directory: &Path) -> u64 {
    let count_bytes = |entry: fs::DirEntry| match entry.metadata().unwrap() {
        metadata if metadata.is_dir() => count_file_bytes(&entry.path()),
        metadata => metadata.len(),
    };
    fs::read_dir(directory).unwrap().flatten().map(count_bytes).sum()
}

struct TestDevice {
    directory: TempDir,
    machine: u16,
    /// Whether its installed executable only follows `current`, as that of commit f040e541 does.
    is_installed_outdated: bool,
    channel: Option<Channel>,
    is_in_service: bool,
    /// The rotations of the operator key that its manifest has.
    key_generation: u8,
    /// The largest write that fits on its disk.
    free_byte_count: Arc<AtomicU64>,
    /// A limit on the size of all its files, from its next start on.
    capacity_bytes: Option<u64>,
    /// The offset in the cycle of each switch.
    switch_offsets: Vec<Duration>,
    sent_byte_count: usize,
}

/// Changes or drops a frame, given its sender.
type FrameFilter = Box<dyn FnMut(u32, Vec<u8>) -> Option<Vec<u8>>>;

/// A ring of devices. The first is x86-64, and the others are ARM.
struct TestMesh {
    devices: Vec<TestDevice>,
    radio: Radio,
    origin: Instant,
    now: Instant,
    filter_frame: FrameFilter,
    send_offsets: Vec<Duration>,
}

impl TestMesh {
    fn new(device_count: u32, radio: Radio) -> Self {
        let devices = (0..device_count).map(|node| TestDevice {
            directory: TempDir::new().unwrap(),
            machine: if node == 0 { X86_64 } else { ARM },
            is_installed_outdated: false,
            channel: None,
            is_in_service: true,
            key_generation: 0,
            free_byte_count: Arc::new(u64::MAX.into()),
            capacity_bytes: None,
            switch_offsets: Vec::new(),
            sent_byte_count: 0,
        });
        let (now, filter_frame) = (Instant::now(), Box::new(|_, frame| Some(frame)));
        let mut mesh = Self {
            devices: devices.collect(),
            radio,
            origin: now,
            now,
            filter_frame,
            send_offsets: Vec::new(),
        };
        (0..device_count).for_each(|node| mesh.start_device(node));
        mesh
    }

    fn list_neighbors(&self, node: u32) -> Vec<u32> {
        let count = self.devices.len() as u32;
        vec![(node + 1) % count, (node + count - 1) % count]
    }

    fn get_cycle_offset(&self) -> Duration {
        Duration::from_micros(((self.now - self.origin).as_micros() % PERIOD.as_micros()) as u64)
    }

    /// Returns the executable that a start of `node` runs.
    fn find_executable(&self, node: u32) -> PathBuf {
        let TestDevice { directory, machine, is_installed_outdated, .. } = &self.devices[node as usize];
        let installed = directory.path().join("installed");
        fs::write(&installed, build_executable(*machine, b"")).unwrap();
        let recovery_key = get_recovery_key().verifying_key().to_bytes();
        let current = fs::canonicalize(directory.path().join("releases/current/executable"));
        let first_path = current.ok().filter(|_| *is_installed_outdated).unwrap_or(installed);
        // Like an agent, an executable runs itself if the next one is damaged.
        let find_next =
            |path: &PathBuf| find_current_executable(directory.path(), &recovery_key, path).ok().flatten();
        std::iter::successors(Some(first_path), find_next).last().unwrap()
    }

    fn start_device(&mut self, node: u32) {
        self.run_executable(node, self.find_executable(node));
    }

    fn run_executable(&mut self, node: u32, own_path: PathBuf) {
        let (neighbors, free_byte_count) =
            (self.list_neighbors(node), self.devices[node as usize].free_byte_count.clone());
        let TestDevice { directory, capacity_bytes, .. } = &self.devices[node as usize];
        let (path, capacity_bytes) = (directory.path().to_owned(), *capacity_bytes);
        let check_space = move |byte_count| {
            let is_within_capacity =
                capacity_bytes.is_none_or(|capacity| count_file_bytes(&path) + byte_count <= capacity);
            match is_within_capacity && byte_count <= free_byte_count.load(Ordering::Relaxed) {
                true => Ok(()),
                false => Err(std::io::ErrorKind::StorageFull.into()),
            }
        };
        let check_executable = |path: &Path| match fs::read(path).unwrap().ends_with(FAULTY_MARK) {
            true => Err("the stored state has a later format".to_string()),
            false => Ok(()),
        };
        let device = Device {
            recovery_key: get_recovery_key().verifying_key().to_bytes(),
            signing_key: build_key(node as u8),
            target: Target::read_executable(&own_path).ok(),
            check_executable: Box::new(check_executable),
            check_space: Box::new(check_space),
            nonce: ((self.now - self.origin).as_nanos() as u64).to_le_bytes(),
        };
        let environment = Environment {
            manifest_version: 1,
            device_count: self.devices.len() as u32,
            node,
            neighbors: neighbors
                .iter()
                .map(|other| (*other, build_key(*other as u8).verifying_key().to_bytes()))
                .collect(),
            operator_key: describe_operator_key(self.devices[node as usize].key_generation),
            radio: self.radio,
            schedule: Schedule {
                time: self.origin,
                cycle_offset: Duration::ZERO,
                input_window: Duration::from_secs(20),
                period: PERIOD,
                deadline: Duration::from_secs(30),
            },
            is_in_service: self.devices[node as usize].is_in_service,
        };
        let store = Store::open(self.devices[node as usize].directory.path(), device, &own_path);
        self.devices[node as usize].channel = Some(Channel::new(store, environment, self.now));
        for neighbor in neighbors {
            self.devices[neighbor as usize]
                .channel
                .iter_mut()
                .for_each(|channel| channel.handle_restart(self.now, node));
        }
    }

    fn stop_device(&mut self, node: u32) {
        self.devices[node as usize].channel = None;
    }

    fn get_channel(&mut self, node: u32) -> &mut Channel {
        self.devices[node as usize].channel.as_mut().unwrap()
    }

    fn get_status(&mut self, node: u32) -> StoreStatus {
        self.get_channel(node).store.get_status()
    }

    fn stage_release(&mut self, file: &[u8]) -> Result<ReleaseId, ReleaseError> {
        // As at an agent, the upload takes space on the device's disk.
        let upload = tempfile::NamedTempFile::new_in(self.devices[0].directory.path()).unwrap();
        fs::write(&upload, file).unwrap();
        self.get_channel(0).store.import_release(upload.reopen().unwrap())
    }

    /// Returns the activation of device 0's staged release by 3 of the devices 1 to 4.
    fn build_activation(&mut self) -> Activation {
        let release = self.get_status(0).staged.unwrap();
        let members = (1..=4).map(|node| build_key(node).verifying_key().to_bytes()).collect();
        Activation {
            release_digest: release.digest,
            revision: release.activation_revision + 1,
            members,
            quorum: 3,
        }
    }

    fn activate_release(&mut self) {
        let activation = SignedActivation::sign_activation(self.build_activation(), &get_operator_key());
        self.get_channel(0).store.submit_activation(activation).unwrap();
    }

    /// Runs one pass of `node`, and returns whether it has sent a frame or has switched.
    fn run_device(&mut self, node: u32) -> bool {
        let (now, offset, device) = (self.now, self.get_cycle_offset(), &mut self.devices[node as usize]);
        let Some(channel) = &mut device.channel else { return false };
        channel.store.check_releases();
        if channel.is_switch_due(now) {
            if let Some(path) = channel.store.commit_successor() {
                device.switch_offsets.push(offset);
                self.run_executable(node, path);
            }
            return true;
        }
        let Some((neighbor, frame)) = channel.poll_frame(now) else { return false };
        assert!(is_channel_frame(&frame) && frame.len() <= self.radio.max_frame_bytes.into(), "{frame:?}");
        device.sent_byte_count += frame.len() + usize::from(self.radio.frame_overhead_bytes);
        self.send_offsets.push(offset);
        if let Some((frame, channel)) =
            (self.filter_frame)(node, frame).zip(self.devices[neighbor as usize].channel.as_mut())
        {
            channel.handle_frame(now, node, &frame);
        }
        true
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            if (0..self.devices.len() as u32).filter(|node| self.run_device(*node)).count() == 0 {
                let channels = self.devices.iter().filter_map(|device| device.channel.as_ref());
                let timeout =
                    channels.filter_map(|channel| channel.poll_timeout(self.now)).fold(end, Instant::min);
                assert!(timeout > self.now, "a channel has a due timeout and nothing to do");
                self.now = timeout;
            }
        }
    }

    fn list_running_ids(&self) -> Vec<Option<ReleaseId>> {
        let channels = self.devices.iter().filter_map(|device| device.channel.as_ref());
        channels.map(|channel| channel.store.get_status().running).collect()
    }

    /// Stages and activates release `number`, and checks that every running device runs it.
    fn upgrade_devices(&mut self, number: u32) -> ReleaseId {
        let id = self.stage_release(&sign_release(number).1).unwrap();
        self.run_for(8 * PERIOD);
        self.activate_release();
        self.run_for(3 * PERIOD);
        assert!(
            self.list_running_ids().iter().all(|running| *running == Some(id)),
            "{:?}",
            self.list_running_ids()
        );
        let channels = self.devices.iter_mut().filter_map(|device| device.channel.as_mut());
        channels.for_each(|channel| channel.store.end_probation().unwrap());
        id
    }
}
