//! The container of both bundle files: a signature line, then frames of a 32-bit length and a payload.

use anyhow::{Context, Result, bail, ensure};
use borsh::BorshDeserialize;
use septet_crypto::decode;
use std::io::{self, Read};
use std::{fs::File, path::Path};

pub(crate) const EVIDENCE_SIGNATURE: &Signature = b"septet-evidence-v1\n";
/// A frame with the committee changes precedes the frames of version 1.
pub(crate) const CHAINED_EVIDENCE_SIGNATURE: &Signature = b"septet-evidence-v2\n";
pub(crate) const SEALED_SIGNATURE: &Signature = b"septet-unopened-v1\n";
pub(crate) const LENGTH_SIZE: usize = size_of::<u32>();
/// A full chunk with inclusion paths of 64 hashes takes about 4 MiB.
const MAX_FRAME_SIZE: u32 = 8 << 20;

type Signature = [u8; 19];

/// Returns the file's signature, which must be one of `expected`.
pub(crate) fn check_signature(reader: &mut impl Read, expected: &[&'static Signature]) -> Result<&'static Signature> {
    let mut actual = Vec::new();
    reader.take(size_of::<Signature>() as u64).read_to_end(&mut actual)?;
    if let Some(signature) = expected.iter().find(|signature| actual == **signature) {
        Ok(signature)
    } else if actual == SEALED_SIGNATURE {
        bail!("the file is a sealed bundle; `septet audit open` turns it into an evidence bundle")
    } else if actual == EVIDENCE_SIGNATURE || actual == CHAINED_EVIDENCE_SIGNATURE {
        bail!("the file is an evidence bundle, which is already open; `septet audit verify` checks it")
    } else {
        bail!("the file is not a Septet bundle of format version 1 or 2")
    }
}

/// Reads one payload. A truncated or oversized frame is an error of kind `UnexpectedEof` or `InvalidData`.
pub(crate) fn read_frame(reader: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut length = [0; LENGTH_SIZE];
    reader.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length);
    if length > MAX_FRAME_SIZE {
        let message = format!("a frame has {length} bytes, limit is {MAX_FRAME_SIZE}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let mut payload = vec![0; length as usize];
    reader.read_exact(&mut payload)?;
    Ok(payload)
}

pub(crate) fn encode_frame(payload: &[u8]) -> Result<Vec<u8>> {
    let length = u32::try_from(payload.len()).context("a frame exceeds 4 GiB")?;
    ensure!(length <= MAX_FRAME_SIZE, "a frame has {length} bytes, limit is {MAX_FRAME_SIZE}");
    Ok([&length.to_le_bytes(), payload].concat())
}

/// Decodes a file that has no frames: `signature`, then one value.
pub(crate) fn decode_file<T: BorshDeserialize>(bytes: &[u8], signature: &[u8]) -> Result<T> {
    let content = bytes.strip_prefix(signature).context("the file has another format")?;
    decode(content).context("the file is truncated or damaged")
}

/// Returns whether the file at `path` starts with any of `signatures`.
pub fn has_signature(path: &Path, signatures: &[&[u8]]) -> Result<bool> {
    let mut start = Vec::new();
    let read_start = File::open(path).and_then(|file| file.take(64).read_to_end(&mut start));
    read_start.with_context(|| format!("cannot read {}", path.display()))?;
    Ok(signatures.iter().any(|signature| start.starts_with(signature)))
}
