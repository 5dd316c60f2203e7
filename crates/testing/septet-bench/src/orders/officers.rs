//! Takes one order through the banks' operator APIs, as their officers would.

use crate::{
    history::{Clock, OrderRecord},
    retry::retry_until,
};
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use septet_console::{
    ConsoleClient, ErrorCode,
    model::{self, OfficerRole, OrderDetail, OrderRequest, ResultRow},
};
use septet_crypto::{BANK_COUNT, BankId, EscrowPlaintext, OrderId, QUORUM};
use septet_devnet::Devnet;
use septet_ledger::{OrderKind, Sequence};
use tokio::{sync::Semaphore, time::Instant};

/// Orders arrive, and freezes commit, in about the order of their approval, so only the oldest waiting ones are polled.
const MAX_POLLED_ORDERS: usize = 2;

/// A maker and a checker at each bank.
pub struct Officers {
    makers: Vec<ConsoleClient>,
    checkers: Vec<ConsoleClient>,
    clock: Clock,
    arrival_permits: [Semaphore; BANK_COUNT],
    poll_permits: [Semaphore; BANK_COUNT],
}

impl Officers {
    /// Signs in as the test officers of `devnet`.
    pub fn new(devnet: &Devnet, clock: Clock) -> Result<Self> {
        let create_clients = |role| {
            devnet.banks.iter().map(|bank| ConsoleClient::for_test_officer(&bank.path, role)).collect::<Result<_>>()
        };
        Ok(Self {
            makers: create_clients(OfficerRole::Maker)?,
            checkers: create_clients(OfficerRole::Checker)?,
            clock,
            arrival_permits: BankId::ALL.map(|_| Semaphore::new(MAX_POLLED_ORDERS)),
            poll_permits: BankId::ALL.map(|_| Semaphore::new(MAX_POLLED_ORDERS)),
        })
    }

    /// Returns the maker of `bank`.
    pub fn get_maker(&self, bank: BankId) -> &ConsoleClient {
        &self.makers[bank.to_index()]
    }

    /// Proposes `request` at the first of the record's approving banks, and approves it at each of them.
    pub async fn approve_order(
        &self,
        request: &OrderRequest,
        record: &mut OrderRecord,
        deadline: Instant,
    ) -> Result<OrderId> {
        let banks = Vec::from_iter(record.approving_banks.iter().copied());
        let propose = async || Ok(self.get_maker(banks[0]).propose_order(request).await?.order_id);
        let order_id = *record.order_id.insert(retry_until(deadline, propose).await.context("cannot propose")?);

        let (early_banks, late_banks) = banks.split_at(banks.len().min(QUORUM - 1));
        for (index, group) in [&banks[..1], &early_banks[1..], late_banks].into_iter().enumerate() {
            try_join_all(group.iter().map(|bank| self.sign_off(OfficerRole::Maker, *bank, order_id, deadline))).await?;
            if index == 2 && !group.is_empty() {
                record.fifth_approval_us = Some(self.clock.read_us());
            }
            try_join_all(group.iter().map(|bank| self.sign_off(OfficerRole::Checker, *bank, order_id, deadline)))
                .await?;
        }
        Ok(order_id)
    }

    /// Approves as the officer of `role` at `bank`, unless that has happened or the order is no longer open.
    pub async fn sign_off(&self, role: OfficerRole, bank: BankId, order_id: OrderId, deadline: Instant) -> Result<()> {
        let is_maker = role == OfficerRole::Maker;
        let officer = &if is_maker { &self.makers } else { &self.checkers }[bank.to_index()];
        let approve = async || {
            let order = match officer.get_order(order_id).await {
                Err(error) if error.code == ErrorCode::NotFound => {
                    self.wait_for_arrival(bank, order_id, deadline).await?
                }
                result => result?.order,
            };
            if order.is_open() && if is_maker { order.maker } else { order.checker }.is_none() {
                officer.approve_order(order_id).await?;
            }
            Ok(())
        };
        retry_until(deadline, approve).await.with_context(|| format!("bank {bank} cannot approve"))
    }

    /// Waits until `bank` has the order. Polling for every order at once would slow the console that has to receive them.
    async fn wait_for_arrival(&self, bank: BankId, order_id: OrderId, deadline: Instant) -> Result<model::OrderRecord> {
        let _permit = self.arrival_permits[bank.to_index()].acquire().await?;
        retry_until(deadline, async || Ok(self.get_maker(bank).get_order(order_id).await?.order)).await
    }

    /// Waits until `bank` shows the order's cutoff, or the last plaintext of a reveal.
    pub async fn wait_for_completion(&self, bank: BankId, record: &mut OrderRecord, deadline: Instant) -> Result<()> {
        let is_reveal = record.kind == OrderKind::Reveal;
        let is_complete = |detail: &OrderDetail| {
            let is_decrypted = detail.progress.as_ref().is_some_and(|progress| progress.decrypted_ms.is_some());
            detail.order.sequence.is_some() && (is_decrypted || !is_reveal)
        };
        self.wait_for_state(bank, record, deadline, is_complete).await?;
        record.completed_us = Some(self.clock.read_us());
        Ok(())
    }

    /// Records what `bank` finally shows of the order, after giving it until `deadline` to catch up.
    pub async fn record_outcome(&self, bank: BankId, record: &mut OrderRecord, deadline: Instant) -> Result<()> {
        let (is_committed, corrupting_banks) = (!record.sequences.is_empty(), record.corrupting_banks.clone());
        let is_current = |detail: &OrderDetail| {
            let is_blamed = |bank: &BankId| detail.banks[bank.to_index()].blame_sequence.is_some();
            // A Byzantine bank may send no shares, but any bad ones that the console has received must be blamed.
            let invalid_banks = detail.banks.iter().filter(|other| other.shares == Some(model::ShareStatus::Invalid));
            let mut expected_banks = corrupting_banks.iter().chain(invalid_banks.map(|other| &other.bank));
            !is_committed || (detail.order.sequence.is_some() && expected_banks.all(is_blamed))
        };
        let order = self.wait_for_state(bank, record, deadline, is_current).await?.order;
        // An order without five approvals is asked for its result too, which every bank must refuse.
        if record.kind == OrderKind::Reveal && record.revealed_rows.is_empty() {
            let rows = self.get_maker(bank).get_all_result_rows(order.order_id).await.unwrap_or_default();
            record.revealed_rows.extend(rows.into_iter().filter_map(|row| match row {
                ResultRow::Payment { reference, sender, recipient, amount, .. } => {
                    Some((reference.sequence, EscrowPlaintext { sender, recipient, amount }))
                }
                ResultRow::Identity { .. } => None,
            }));
        }
        Ok(())
    }

    async fn wait_for_state(
        &self,
        bank: BankId,
        record: &mut OrderRecord,
        deadline: Instant,
        condition: impl Fn(&OrderDetail) -> bool,
    ) -> Result<OrderDetail> {
        let order_id = record.order_id.context("the order was not proposed")?;
        let _permit = match record.kind {
            OrderKind::Freeze | OrderKind::Unfreeze | OrderKind::Hold | OrderKind::LiftHold | OrderKind::Seize => {
                Some(self.poll_permits[bank.to_index()].acquire().await?)
            }
            OrderKind::Reveal
            | OrderKind::Identify
            | OrderKind::Statement
            | OrderKind::Balances
            | OrderKind::FindPerson => None,
        };
        let poll = async || {
            let detail = self.get_maker(bank).get_order(order_id).await?;
            record.sequences.extend(detail.order.sequence.map(|sequence| (bank, Sequence(sequence))));
            record
                .blamed_banks
                .extend(detail.banks.iter().filter_map(|other| other.blame_sequence.map(|_| other.bank)));
            ensure!(condition(&detail), "bank {bank} shows order {order_id} as {}", detail.order.status);
            Ok(detail)
        };
        retry_until(deadline, poll).await
    }
}
