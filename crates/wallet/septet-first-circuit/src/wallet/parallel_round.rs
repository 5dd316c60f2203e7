//! A round of several payments. Each has its own delay, session and anchor, like a payment of another wallet.

use super::change::CHANGE_LOOKUP_TIMEOUT;
use super::proving::FundedInstruction;
use super::{Progress, Wallet};
use crate::account::UnprovedPayment;
use crate::reads::{Context, ContextQuery};
use crate::{Banks, Result, WalletError};
use futures::{StreamExt as _, future::join, stream};
use parking_lot::Mutex;
use septet_api::reads::PathRow;
use septet_ledger::Anchor;
use tokio::time::timeout;

struct ParallelRound<'a> {
    wallet: Mutex<&'a mut Wallet>,
    /// Its row is that of the newest note at the start, so it completes the paths of all inputs.
    query: ContextQuery,
    progress: Mutex<Option<Progress>>,
}

impl ParallelRound<'_> {
    /// Omits the payment if its context needs other reads, which the start of the next round makes.
    async fn run_payment(&self, funded: FundedInstruction) -> Result<()> {
        let session = self.wallet.lock().open_concurrent_session();
        let banks = session.await;
        let context = banks.fetch_context(&self.query).await?;
        let anchor = context.certified_checkpoint.checkpoint.anchor;
        let Some(payment) = self.wallet.lock().assemble_with_context(context, funded)? else { return Ok(()) };
        self.complete_attempt(banks, payment, anchor).await
    }

    /// Proves, saves and submits `payment`, and reads its change. A rejected payment stays pending.
    async fn complete_attempt(&self, banks: Banks, payment: UnprovedPayment, anchor: Anchor) -> Result<()> {
        let proof = self.wallet.lock().prove_attempt(payment);
        let attempt = proof.await?;
        let (payment, input_position) = (attempt.payment.clone(), attempt.inputs.0);
        self.wallet.lock().save_attempt(attempt)?;
        if let Some(Progress { activity, completed, total }) = &mut *self.progress.lock() {
            *completed += 1;
            self.wallet.lock().report_progress(activity, *completed, (*total).max(*completed));
        }
        let submission =
            banks.submit_payment(&payment).await.map_err(|error| WalletError::from(error).into_pending())?;
        let Ok(certificate) = submission else { return Ok(()) };
        let settled = self.wallet.lock().record_certificate(input_position, certificate);
        if let Ok(Ok(change)) = timeout(CHANGE_LOOKUP_TIMEOUT, banks.fetch_change(&settled.certificate, &anchor)).await
        {
            self.wallet.lock().apply_payment_outputs(input_position, &settled, change);
        }
        Ok(())
    }
}

impl Wallet {
    /// Makes the payments `first` and `others`, and advances `progress` by one step for each proof.
    pub(super) async fn run_parallel_round(
        &mut self,
        first: FundedInstruction,
        others: Vec<FundedInstruction>,
        progress: Option<Progress>,
    ) -> Result<()> {
        let (payment, anchor) = self.prepare_attempt(first).await?;
        let (banks, query) = (self.take_session(), self.create_context_query(0));
        let round = ParallelRound { wallet: Mutex::new(self), query, progress: Mutex::new(progress) };
        // A proof that waited for a core would have an unusually old anchor.
        let others = Vec::from_iter(others.into_iter().map(|funded| round.run_payment(funded)));
        let others = stream::iter(others).buffer_unordered(rayon::current_num_threads()).collect::<Vec<_>>();
        let (first_result, other_results) = join(round.complete_attempt(banks, payment, anchor), others).await;
        self.save_state()?;
        other_results.into_iter().fold(first_result, Result::and)?;
        self.extend_change_paths().await
    }

    /// Brings the paths of the round's outputs to one note count, with reads that show no window.
    async fn extend_change_paths(&mut self) -> Result<()> {
        let newest_position = self.state.notes.keys().next_back().copied();
        // Each read can add nodes to the earlier paths, and all of those are on the path of the newest note.
        for position in Vec::from_iter(self.list_notes_without_path().chain(newest_position)) {
            if !self.state.paths.tree.has_path(position, self.state.paths.note_count) {
                self.resume_session().await;
                let row = PathRow::for_note(&self.state.paths.tree, position);
                let context = self.banks.wait_for_context(row, self.state.height, self.state.paths.note_count).await?;
                self.apply_context(context)?;
            }
        }
        self.close_session();
        self.account.prune_paths();
        self.save_state()
    }

    /// Returns `None` unless `context` has the round's freeze list and parameters, and completes the inputs' paths.
    fn assemble_with_context(
        &mut self,
        context: Context,
        funded: FundedInstruction,
    ) -> Result<Option<UnprovedPayment>> {
        let checkpoint = self.apply_context(context)?.checkpoint;
        let has_path = |position| self.state.paths.tree.has_path(position, checkpoint.anchor.note_count);
        let (first_input, second_input) = funded.1;
        let is_usable = self.has_status(&checkpoint) && has_path(first_input) && second_input.is_none_or(has_path);
        is_usable.then(|| self.assemble_attempt(checkpoint.anchor, funded)).transpose()
    }
}
