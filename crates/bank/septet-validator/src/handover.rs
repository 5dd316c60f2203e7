//! Moves a running validator to the next committee. Only its ledger store stays open.
//!
//! Everything else stops and starts again from the consensus log, as after a crash. `docs/protocol/committees.md` has
//! the argument.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::Result;
use septet_crypto::BANK_COUNT;
use septet_ledger::CommitteeChain;
use septet_link::{Environment, PeerAddress};
use septet_store::{Disk, Store, StoreOptions};
use tokio::sync::{mpsc, oneshot};

use super::{ValidatorConfig, open_components, run_tasks};

/// Execution returns the store after its current commit and one sync. If that takes longer, the process starts again.
pub(super) const STORE_RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// A request to continue under a later committee.
pub struct Handover {
    /// The validator's chain with further links.
    pub committees: CommitteeChain,
    /// The addresses of all validators under that chain, in bank order.
    pub validator_addresses: [PeerAddress; BANK_COUNT],
    /// Gets a message once the validator has left its committee. If it is dropped instead, the process must start again.
    pub completion: oneshot::Sender<()>,
}

impl Handover {
    /// Returns whether the validator of `config` keeps its keys, and no restart can have lost blocks of its store.
    pub(super) fn can_continue(&self, config: &ValidatorConfig) -> bool {
        let new_links = self.committees.get_links().strip_prefix(config.committees.get_links());
        new_links.is_some_and(|links| links.iter().all(|link| link.get_restart().is_none()))
            && self.committees.get_newest().get_bank(config.bank) == config.get_committee().get_bank(config.bank)
    }
}

/// Like [`start`](super::start), but it moves to the committees in `handovers` if it can.
pub async fn start_with_handovers<E: Environment>(
    context: E,
    mut config: ValidatorConfig,
    disk: Arc<dyn Disk>,
    options: StoreOptions,
    mut handovers: mpsc::Receiver<Handover>,
) -> Result<Infallible> {
    let mut open_store: Option<Store> = None;
    loop {
        let (epoch_config, disk, store) = (config.clone(), disk.clone(), open_store.take());
        // The end of this task aborts all tasks that it has started, and so closes their connections.
        let epoch = context.child("epoch").spawn(move |context| async move {
            let is_handover = store.is_some();
            let mut opening = Box::pin(open_components(&context, epoch_config, disk, options, store));
            let components = loop {
                tokio::select! {
                    biased;
                    components = &mut opening => break components?,
                    // Opening a store can wait for peers that have left this committee.
                    Some(_refused) = handovers.recv(), if !is_handover => {}
                }
            };
            drop(opening);
            let (store, handover) = run_tasks(context, components, &mut handovers).await?;
            anyhow::Ok((store, handover, handovers))
        });
        let (store, handover);
        (store, handover, handovers) = epoch.await??;
        septet_config::set_ready(false);
        open_store = Some(store);
        (config.committees, config.validator_addresses) = (handover.committees, handover.validator_addresses);
        tracing::info!(epoch = %config.get_committee_epoch(), "continuing under the next committee");
        _ = handover.completion.send(());
    }
}
