//! The processor architecture of an executable.

use std::fmt;
use std::fs::File;
use std::path::Path;

use elf::ElfStream;
use elf::endian::{AnyEndian, EndianParse};
use elf::file::Class;
use serde::{Deserialize, Serialize};

use crate::ReleaseError;

/// The fields of an ELF header that name an architecture.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    pub(crate) machine: u16,
    pub(crate) is_64_bit: bool,
    pub(crate) is_little_endian: bool,
}

impl Target {
    /// The target of no executable.
    pub(crate) const NONE: Self =
        Self { machine: elf::abi::EM_NONE, is_64_bit: false, is_little_endian: false };

    /// Reads the target of the ELF executable at `path`.
    pub fn read_executable(path: &Path) -> Result<Self, ReleaseError> {
        let convert_error = |cause: String| ReleaseError::InvalidExecutable(path.into(), cause);
        let file = File::open(path).map_err(|error| convert_error(error.to_string()))?;
        let stream = ElfStream::<AnyEndian, _>::open_stream(file);
        let header = stream.map_err(|error| convert_error(error.to_string()))?.ehdr;
        Ok(Self {
            machine: header.e_machine,
            is_64_bit: header.class == Class::ELF64,
            is_little_endian: header.endianness.is_little(),
        })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let machine = elf::to_str::e_machine_to_string(self.machine);
        let (bit_count, byte_order) =
            (if self.is_64_bit { 64 } else { 32 }, if self.is_little_endian { "little" } else { "big" });
        let machine = machine.trim_start_matches("EM_").to_lowercase();
        write!(formatter, "{machine} ({bit_count}-bit, {byte_order}-endian)")
    }
}
