//! The account's leaf in the freeze list, obtained without naming the account.

use crate::reads::StatusQuery;
use crate::records::Key;
use crate::{Network, NetworkError, Result};
use septet_account::Answer;
use septet_crypto::{AccountId, FreezeChange, FreezeUpdate, HeldAmounts, get_freeze_shard_index};
use septet_ledger::view::GetFreezeExcerpt;
use septet_mailbox::{Context, FreezeView, GetFreezeShards};
use septet_mailbox_client::MailboxClient;
use std::sync::Arc;
use std::time::Duration;

/// The time that hosts get for a group of shards before the banks are asked too.
const SHARD_ALLOWANCE: Duration = Duration::from_secs(5);

impl Network {
    /// Returns whether the account was frozen when the wallet last read the freeze list.
    pub fn is_frozen(&self) -> bool {
        self.state.freeze_view.lock().as_ref().is_some_and(|view| view.witness.is_none())
    }

    /// Returns the account's floor and seized amount if it was held, and not frozen, at that time.
    pub fn get_held_amounts(&self) -> Option<HeldAmounts> {
        self.state.freeze_view.lock().as_ref()?.held
    }

    /// Returns the view under the root of `context`, or under a later one if the banks supply it.
    ///
    /// A lift changes the root, but the ledger still accepts the earlier ones. The wallet therefore never compares the
    /// view's root with that of a checkpoint again.
    pub(crate) async fn update_freeze_view(&self, context: &Context) -> Result<Arc<FreezeView>> {
        let _guard = self.state.freeze_lock.lock().await;
        let previous = self.state.freeze_view.lock().clone();
        if let Some(view) = previous.clone().filter(|view| view.root == context.get_checkpoint().freeze_root) {
            return Ok(view);
        }
        // Version 0.4.0 did not record the supplier, so no host may get the version of its view.
        let supplier = self.lock_records().get_value::<Option<String>>(&Key::FreezeSupplier);
        let (account, previous) =
            (&self.state.keys.get_address().account_id, supplier.as_ref().and(previous.as_deref()));
        let ask_hosts = async |hosts: MailboxClient| {
            let supplier = supplier.as_ref().and_then(Option::as_deref);
            let (view, supplier) = hosts.update_freeze_view(context, account, previous, supplier).await?;
            Ok((view, Some(supplier)))
        };
        let allowance = if previous.is_some() { Duration::ZERO } else { SHARD_ALLOWANCE };
        let ask_banks = async {
            Ok((self.record_witness_read(&[], Box::pin(self.fetch_view_from_banks(account, previous))).await?, None))
        };
        let (view, supplier) = self.shared.read_with_fallback(allowance, ask_hosts, ask_banks).await?;
        let records = &mut *self.lock_records();
        records.set_value(Key::FreezeView, &view);
        records.set_value(Key::FreezeSupplier, &supplier);
        Ok(self.state.freeze_view.lock().insert(view.into()).clone())
    }

    /// Three banks agree on each response, so it needs no checkpoint.
    async fn fetch_update_from_banks(&self, since_version: Option<u64>) -> Result<FreezeUpdate> {
        let query = StatusQuery {
            parameters: self.shared.state.ledger_data.get_parameters().map(|known| known.value.public.clone()),
            freeze_version: since_version.unwrap_or_default(),
            ..StatusQuery::default()
        };
        let update = self.shared.create_bank_session().fetch_status_update(&query).await?.freeze_update;
        update.ok_or_else(|| NetworkError::from_unavailable("the banks have sent no freeze list"))
    }

    /// A lift can restore an earlier root, so only the changes show a freeze that has ended.
    pub(crate) async fn find_freeze(&self, since_version: u64) -> Result<Answer> {
        let changes = self.fetch_update_from_banks(Some(since_version)).await?.changes;
        let freeze = FreezeChange::Freeze(self.state.keys.get_address().account_id);
        Ok(Answer::Freeze { was_frozen: changes.is_none_or(|changes| changes.contains(&freeze)) })
    }

    async fn fetch_view_from_banks(&self, account: &AccountId, previous: Option<&FreezeView>) -> Result<FreezeView> {
        let update = self.fetch_update_from_banks(previous.map(|view| view.version)).await?;
        let root = update.summary.compute_root();
        if let Some(view) = FreezeView::from_update(root, account, previous, &update) {
            return Ok(view);
        }
        let mut request = GetFreezeShards::for_account(root, account, update.summary.account_count);
        loop {
            let query = GetFreezeExcerpt { first_shard: request.first_shard, shard_count: request.shard_count };
            let excerpt = self.shared.create_bank_session().fetch_freeze_excerpt(query).await?;
            let end = usize::from(request.first_shard) + excerpt.shards.len().max(1);
            if end > get_freeze_shard_index(account) {
                request.root = excerpt.summary.compute_root();
                return FreezeView::from_excerpt(&request, account, &excerpt).map_err(NetworkError::from_unavailable);
            }
            // The banks have cut the excerpt, because the list is uneven.
            request.first_shard = end as u8;
        }
    }
}
