//! Brings one copy of a shard to a version. The entries come from the validator's runs and from the other copy.

use super::{
    ShardLink,
    link::start_call,
    map::{ShardVersion, get_shard_keys},
    messages::{CopyStatus, MAX_ENTRY_COUNT, Refusal, Request, Response, Selection, ShardRead, UploadPart},
};
use crate::{
    error::{Result, StoreError},
    index::Index,
};
use std::{
    sync::{
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    time::Duration,
};

const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Uploader<'a> {
    pub index: &'a Index,
    pub link: &'a dyn ShardLink,
    pub is_cancelled: &'a AtomicBool,
}

impl Uploader<'_> {
    /// Sends `request` to all `machines` at once, and returns their responses.
    pub fn call_machines(&self, machines: &[&str], request: Request) -> Vec<Response> {
        let mut responses = vec![Response::Refused(Refusal::Failed("the store is closing".into())); machines.len()];
        if self.is_cancelled.load(Ordering::Relaxed) {
            return responses;
        }
        let (sender, receiver) = mpsc::channel();
        for (index, (machine, request)) in machines.iter().zip(std::iter::repeat_n(request, machines.len())).enumerate()
        {
            start_call(self.link, machine, request, index, &sender);
        }
        drop(sender);
        while !self.is_cancelled.load(Ordering::Relaxed) {
            match receiver.recv_timeout(CANCELLATION_POLL_INTERVAL) {
                Ok((index, response)) => responses[index] = response,
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => break,
            }
        }
        responses
    }

    pub fn run_command(&self, machine: &str, request: Request) -> Result<(), Refusal> {
        match self.call_machines(&[machine], request).remove(0) {
            Response::Done => Ok(()),
            response => Err(response.into_refusal()),
        }
    }

    /// Returns the version of `shard` that extends `base` to `value_count` values.
    pub fn compute_version(&self, shard: usize, base: ShardVersion, value_count: u64) -> Result<ShardVersion, Refusal> {
        let values = base.value_count..value_count;
        let result = self.index.read_sorted(get_shard_keys(shard), values.clone(), |entries| {
            let entries = entries.take_while(|_| !self.is_cancelled.load(Ordering::Relaxed));
            entries.filter(|entry| values.contains(&entry.value)).fold(base, ShardVersion::add_entry)
        });
        match result.map_err(convert_read_error)? {
            _ if self.is_cancelled.load(Ordering::Relaxed) => Err(Refusal::Failed("the store is closing".into())),
            version => Ok(version.with_value_count(value_count)),
        }
    }

    /// Succeeds once `machine` durably holds the entries of `version`. `copy` is its status, which is kept current.
    pub fn update_copy(
        &self,
        machine: &str,
        shard: usize,
        copy: &mut CopyStatus,
        version: ShardVersion,
    ) -> Result<(), Refusal> {
        let is_ahead = copy.version.value_count >= version.value_count;
        let result = match *copy {
            CopyStatus { is_damaged: true, .. } => Err(Refusal::Mismatch),
            _ if copy.version == version || version.value_count == 0 => Ok(()),
            _ if is_ahead => self.verify_copy(machine, shard, version),
            _ => self.upload_entries(machine, shard, copy.version, version),
        };
        match result {
            Ok(()) if is_ahead => return Ok(()),
            Err(Refusal::Mismatch) => {
                tracing::warn!(machine, shard, copy.is_damaged, "replacing a damaged or diverged copy of a shard");
                metrics::counter!("septet_store_index_repairs_total").increment(1);
                self.upload_entries(machine, shard, ShardVersion::default(), version)?;
            }
            result => result?,
        }
        *copy = CopyStatus { version, is_damaged: false };
        Ok(())
    }

    fn verify_copy(&self, machine: &str, shard: usize, version: ShardVersion) -> Result<(), Refusal> {
        let read = ShardRead { shard: shard as u8, version, selection: Selection::Keys(Vec::new()) };
        match self.call_machines(&[machine], Request::Read(vec![read])).remove(0) {
            Response::Pages(mut pages) if pages.len() == 1 => pages.remove(0).map(drop),
            response => Err(response.into_refusal()),
        }
    }

    fn upload_entries(
        &self,
        machine: &str,
        shard: usize,
        base: ShardVersion,
        target: ShardVersion,
    ) -> Result<(), Refusal> {
        let values = base.value_count..target.value_count;
        let mut first_index = 0;
        let mut send_part = |entries: Vec<_>, is_last| {
            let part = UploadPart { shard: shard as u8, base, target, first_index, entries, is_last };
            first_index += part.entries.len() as u64;
            self.run_command(machine, Request::Upload(part))
        };
        let last_entries = self.index.read_sorted(get_shard_keys(shard), values.clone(), |entries| {
            let mut entries =
                entries.filter(|entry| values.contains(&entry.value)).map(|entry| (entry.key, entry.value));
            loop {
                match Vec::from_iter(entries.by_ref().take(MAX_ENTRY_COUNT)) {
                    part if part.len() < MAX_ENTRY_COUNT => return Ok(part),
                    part => send_part(part, false)?,
                }
            }
        });
        // A read error ends the entries early, so the last part waits for the result of the read.
        send_part(last_entries.map_err(convert_read_error)??, true)
    }
}

/// A damaged local run is marked for repair, after which a later pass succeeds.
fn convert_read_error(error: StoreError) -> Refusal {
    Refusal::Failed(error.to_string())
}
