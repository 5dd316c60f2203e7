//! The newest checkpoint, with what has changed of its parameters and its freeze list.

use super::{Selection, combine_tables, decode_row, list_context_answers, split_selections};
use crate::banks::reject_response;
use crate::{Banks, Result};
use septet_api::reads::{ContextContent, ContextRead, ReadResponse, SHARE_COUNT, Table};
use septet_crypto::FreezeUpdate;
use septet_ledger::Height;
use septet_ledger::view::{LedgerStatus, PublicParameters};
use std::time::Duration;

/// What a wallet knows of the ledger.
#[derive(Clone, Debug, Default)]
pub struct StatusQuery {
    /// The lowest acceptable height. Banks do not learn it.
    pub min_height: Height,
    /// Banks wait briefly for an anchor with this many notes. They see it, so it must come from a recent checkpoint.
    pub min_note_count: u64,
    /// The parameters that the wallet has.
    pub parameters: Option<PublicParameters>,
    /// The version of the freeze list that the wallet has.
    pub freeze_version: u64,
}

/// The newest state that three banks have.
#[derive(Clone, Debug)]
pub struct StatusUpdate {
    /// The newest of their certified checkpoints.
    pub status: LedgerStatus,
    /// The changes of the freeze list.
    pub freeze_update: Option<FreezeUpdate>,
}

impl Banks {
    /// Returns the newest state. The request shows the wallet's versions, so the session must carry no payment.
    pub async fn fetch_status_update(&self, query: &StatusQuery) -> Result<StatusUpdate> {
        let table = Table::FreezeUpdate { since_version: query.freeze_version, known_root: None };
        let selections = [Selection::for_single_row(table, Duration::ZERO)];
        let known_hash = query.parameters.as_ref().map(PublicParameters::compute_hash);
        let read =
            ContextRead { min_note_count: query.min_note_count, content: ContextContent::Parameters { known_hash } };
        let split_request = || {
            let mut requests = split_selections(&selections);
            requests.iter_mut().for_each(|request| request.context = Some(read.clone()));
            requests
        };
        let combine = |responses: [ReadResponse; SHARE_COUNT]| {
            let freeze_update = decode_row(&combine_tables(&selections, &responses)?[0].rows[0])?;
            let [newest, ..] = list_context_answers(&responses, query.min_height)?;
            let parameters = newest.parameters.as_ref().or(query.parameters.as_ref());
            let parameters = parameters.ok_or_else(|| reject_response("the parameters are missing"))?.clone();
            let status = LedgerStatus { certified_checkpoint: newest.certified_checkpoint.clone(), parameters };
            status.verify(&self.get_current_committee()).map_err(reject_response)?;
            let checkpoint = &status.certified_checkpoint.checkpoint;
            if checkpoint.height < query.min_height {
                return Err(reject_response("the checkpoint is outdated"));
            }
            Ok(StatusUpdate { status, freeze_update })
        };
        self.request_shared(Duration::ZERO, split_request, combine).await
    }
}
