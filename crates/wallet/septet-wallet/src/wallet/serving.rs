//! For a program that keeps its own records of requests and payments, and runs beside [`Wallet::listen`].

use super::Wallet;
use crate::engine::{Draft, Outcome, Store};
use crate::{Result, WalletError};
use septet_account::{Account, Failure, Input, Instruction, PaymentId, RequestTag};
use septet_wallet_network::SearchCursor;
use tokio::sync::mpsc::unbounded_channel;

/// The result of [`Wallet::search_requests`].
#[derive(Clone, Copy, Debug)]
pub struct RequestSearch {
    /// Where the next search starts.
    pub cursor: SearchCursor,
    /// Whether the ledger is known to have so few entries that no delay would hide a request among them.
    pub is_ledger_quiet: bool,
}

/// The work that received payments have left.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    /// The number of received payments that no operation has absorbed yet.
    pub unabsorbed_count: usize,
    /// The number of outputs that another copy has received, and that this one has yet to read.
    pub unread_output_count: usize,
}

impl Wallet {
    /// Starts to read the account circuit's proving key from its file, so that the first payment does not wait for that.
    pub fn preload_proving_key(&self) {
        self.engine.preload_proving_key();
    }

    /// Returns the backlog as of the last saved step.
    pub async fn read_backlog(&self) -> Result<Backlog> {
        let read = |store: &Store| {
            Ok(store.account.as_ref().map(Account::get_balance).map_or_else(Backlog::default, |balance| Backlog {
                unabsorbed_count: balance.note_count + balance.unlocated_count,
                unread_output_count: balance.unread_output_count,
            }))
        };
        self.engine.read_store(read).await
    }

    /// Credits the payments after `cursor` of the requests of `list_tags`, whatever the mailboxes have delivered.
    ///
    /// `list_tags` must return every request that has been given to a payer before its call, and that still awaits a payment.
    pub async fn search_requests<F: Future<Output = Result<Vec<RequestTag>>>>(
        &self,
        cursor: SearchCursor,
        list_tags: impl Fn() -> F,
    ) -> Result<RequestSearch> {
        self.load_core().await?;
        let apply = |draft: &mut Draft<'_>, (deliveries, cursor): (Vec<_>, _)| {
            let has_payments = !deliveries.is_empty();
            draft.store.state.is_snapshot_outdated |= has_payments;
            draft.inputs.extend(deliveries.into_iter().map(|delivery| Input::Receive(Box::new(delivery))));
            Ok((
                RequestSearch { cursor, is_ledger_quiet: draft.engine.network.get_shared().is_ledger_quiet() },
                has_payments,
            ))
        };
        let (search, has_payments) =
            self.apply_read(|| self.engine.network.search_requests(cursor, &list_tags), apply).await?;
        // No mailbox may have these payments, so a restore depends on the snapshot. The listener repeats a failed upload.
        if has_payments {
            tokio::time::timeout(self.get_delivery_timeout(), self.store_snapshot()).await.ok();
        }
        Ok(search)
    }

    /// Waits for the payment that shares a key with `id`, after queuing `instruction` if one is given.
    async fn wait_for_outcome(&self, id: PaymentId, instruction: Option<Instruction>) -> Result<Option<Outcome>> {
        let (sender, mut receiver) = unbounded_channel();
        let prepare = move |draft: &mut Draft<'_>| {
            let pending = draft.store.account.as_ref().and_then(|account| account.find_pending(id));
            if let Some(id) = instruction.as_ref().or(pending).map(|instruction| instruction.id) {
                draft.store.add_waiter(id, sender);
            }
            draft.inputs.extend(instruction.map(|instruction| Input::Pay(vec![instruction])));
            Ok(())
        };
        self.engine.run_command(vec![id], prepare).await?;
        tokio::select! {
            biased;
            error = self.wait_for_stop() => Err(error),
            outcome = receiver.recv() => Ok(outcome.map(|(_, outcome)| outcome)),
        }
    }

    /// Pays `instruction`, through any failures of the network, and returns the cause if it ends unpaid. Unlike
    /// [`Self::pay`], it needs a wallet that is registered and synced.
    pub async fn run_payment(&self, instruction: Instruction) -> Result<Option<Failure>> {
        match self.wait_for_outcome(instruction.id, Some(instruction)).await? {
            Some(Outcome::Paid(_)) => Ok(None),
            Some(Outcome::Failed(failure)) => Ok(Some(failure)),
            Some(Outcome::Refused(error)) => Err(error),
            None => Err(WalletError::Storage("the wallet is closed".to_owned())),
        }
    }

    /// Returns when the pending payment that shares a key with `id` has ended, or at once if there is none.
    pub async fn wait_for_payment_end(&self, id: PaymentId) -> Result<()> {
        self.wait_for_outcome(id, None).await.map(drop)
    }

    /// Returns when no payment that a lost copy of the wallet had submitted can commit any more, and the feed has those
    /// that did. It waits through any failures of the network. Without a sign of another copy it returns at once.
    pub async fn revoke_other_attempts(&self) -> Result<()> {
        self.apply_input(Input::RevokeAttempts).await?;
        self.engine.wait_until(u64::MAX, |activity, _| !activity.is_revoking).await
    }

    /// Stores `id`, which no payment uses, and later records it on the ledger in an operation that pays nothing, so that
    /// every copy of the wallet finds it. The wallet must have synced once.
    pub async fn record_marker(&self, id: PaymentId) -> Result<()> {
        let prepare = move |draft: &mut Draft<'_>| {
            draft.store.state.is_snapshot_outdated = true;
            draft.inputs.push(Input::RecordMarker(id));
            Ok(())
        };
        self.engine.run_command(Vec::new(), prepare).await
    }

    /// Returns for each of `ids` whether a copy has passed it to [`Self::record_marker`], as of the last sync.
    pub async fn find_markers(&self, ids: Vec<PaymentId>) -> Result<Vec<bool>> {
        let find_markers = move |store: &Store| {
            let has_marker =
                |id| store.account.as_ref().map_or(Ok(false), |account| account.has_marker(&store.records, id));
            Ok(ids.into_iter().map(has_marker).collect::<std::result::Result<_, _>>()?)
        };
        self.engine.read_store(find_markers).await
    }

    /// Like [`Self::cancel_payment`] for each of `ids`, in one step, so that none starts while another is cancelled.
    pub async fn cancel_payments(&self, ids: Vec<PaymentId>) -> Result<()> {
        let prepare = |draft: &mut Draft<'_>| {
            draft.inputs.extend(ids.into_iter().map(Input::Cancel));
            Ok(())
        };
        self.engine.run_command(Vec::new(), prepare).await
    }
}
