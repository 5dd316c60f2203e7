//! The store's access to the shard machines, which the process or the simulation supplies.

use super::{
    ShardReport, ShardRequest, ShardResponse,
    messages::{Refusal, Request, Response},
};
use crate::{Disk, DiskFile};
use std::{io, path::Path, sync::Arc, sync::mpsc::Sender};

/// The connections to a bank's shard machines.
pub trait ShardLink: Send + Sync {
    /// Returns the distinct addresses of the machines that the operator has chosen, or `None` if there is no such choice.
    /// An empty list moves all keys back to the validator.
    fn list_machines(&self) -> Option<Vec<String>>;
    /// Starts a call without waiting for it. `responder` must be used or dropped within a bounded time.
    fn send_request(&self, machine: &str, request: ShardRequest, responder: ShardResponder);
    /// Receives the state of the shards after each pass over them.
    fn record_report(&self, report: ShardReport);
}

/// The index of a call, and its response. A failed call is a refusal.
pub(super) type Completion = (usize, Response);

/// Receives the outcome of one call. Dropping it fails the call.
pub struct ShardResponder {
    call_index: usize,
    sender: Option<Sender<Completion>>,
}

impl ShardResponder {
    /// Completes the call with its response, or with the cause of its failure.
    pub fn complete_call(mut self, result: Result<ShardResponse, String>) {
        self.send_response(
            result.map_or_else(|cause| Response::Refused(Refusal::Failed(cause)), |response| response.0),
        );
    }

    fn send_response(&mut self, response: Response) {
        if let Some(sender) = self.sender.take() {
            // The caller has returned if another copy has answered first.
            _ = sender.send((self.call_index, response));
        }
    }
}

impl Drop for ShardResponder {
    fn drop(&mut self) {
        self.send_response(Response::Refused(Refusal::Failed("the call was cancelled".into())));
    }
}

pub(super) fn start_call(
    link: &dyn ShardLink,
    machine: &str,
    request: Request,
    call_index: usize,
    sender: &Sender<Completion>,
) {
    link.send_request(machine, ShardRequest(request), ShardResponder { call_index, sender: Some(sender.clone()) });
}

impl Response {
    /// Converts a response that is not the expected one.
    pub(super) fn into_refusal(self) -> Refusal {
        match self {
            Self::Refused(refusal) => refusal,
            _ => Refusal::Failed("its response does not fit the request".into()),
        }
    }
}

/// Returns `disk` with `link`, so that a store on it can keep keys on shard machines.
pub fn attach_shard_link(disk: Arc<dyn Disk>, link: Arc<dyn ShardLink>) -> Arc<dyn Disk> {
    Arc::new(LinkedDisk { disk, link })
}

struct LinkedDisk {
    disk: Arc<dyn Disk>,
    link: Arc<dyn ShardLink>,
}

impl Disk for LinkedDisk {
    fn get_path(&self) -> &Path {
        self.disk.get_path()
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.disk.open_file(name)
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.disk.create_file(name)
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.disk.rename_file(name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn get_shard_link(&self) -> Option<Arc<dyn ShardLink>> {
        Some(self.link.clone())
    }
}
