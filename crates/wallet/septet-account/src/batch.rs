//! The ids of a batch's rows, which number the rows of each payee.

use crate::step::Step;
use crate::{
    Account, Destination, HistoryEntry, Instruction, PaymentId, PaymentLabel, RecordReader, StorageError, Table, Terms,
    paid_ids,
};
use septet_crypto::AccountId;
use septet_ledger::PaymentReference;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

/// The largest number of rows in a batch.
pub const MAX_ROW_COUNT: usize = 10_000;
/// How many unpaid ids, such as those of expired attempts, may precede a paid one. Each subaccount can leave one.
const MAX_REMOVED_ROWS: usize = 64;

type Key = [u8; 8];

/// How a batch treats the payments of version 0.1.0, which identified the payment of a request by the request alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowCheck {
    /// The ledger cannot have any, because a later version started it.
    None,
    /// A row that may repeat one is an error.
    Unconfirmed,
    /// The user has confirmed that the unpaid rows are new.
    Confirmed,
}

/// Why a batch cannot start.
#[derive(Debug, thiserror::Error)]
pub enum BatchError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the row with index {index} may repeat {reference}, whose batch the ledger does not record")]
    PossibleDuplicate { index: usize, reference: PaymentReference },
}

/// A committed or pending payment.
struct Payment {
    id: PaymentId,
    terms: Terms,
    label: PaymentLabel,
    reference: Option<PaymentReference>,
}

/// All payments of the account, in ledger order.
#[derive(Default)]
struct PaymentIndex {
    payments: Vec<Payment>,
    by_request_key: HashMap<Key, usize>,
    /// The payments of each caller key. The first is the one to which it resolves.
    by_caller_key: HashMap<Key, Vec<usize>>,
    aliased_ids: HashSet<PaymentId>,
}

impl PaymentIndex {
    fn read(account: &Account, step: &mut Step) -> Self {
        let (mut index, mut aliases) = (Self::default(), Vec::new());
        for entry in step.list_records::<HistoryEntry>(Table::History, &[]) {
            let HistoryEntry::Sent(sent) = entry else { continue };
            aliases.extend(paid_ids::list_aliases(step, sent.id.get_request_key()));
            let reference = Some(sent.reference);
            index.payments.push(Payment { id: sent.id, terms: sent.terms, label: sent.label, reference });
        }
        index.payments.extend(account.list_pending().map(|instruction| Payment {
            id: instruction.id,
            terms: instruction.to_terms(),
            label: instruction.label,
            reference: None,
        }));
        for (payment_index, payment) in index.payments.iter().enumerate() {
            index.by_request_key.entry(payment.id.get_request_key()).or_insert(payment_index);
            index.by_caller_key.entry(payment.id.get_caller_key()).or_default().push(payment_index);
        }
        for alias in aliases.into_iter().chain(account.payments.list_pending_aliases()) {
            let payment_index = index.by_request_key[&alias.get_request_key()];
            index.by_caller_key.entry(alias.get_caller_key()).or_default().push(payment_index);
            index.aliased_ids.insert(index.payments[payment_index].id);
        }
        index
    }

    fn list_by_name(&self, id: PaymentId) -> impl Iterator<Item = &Payment> {
        self.by_caller_key.get(&id.get_caller_key()).into_iter().flatten().map(|&index| &self.payments[index])
    }

    fn find_by_name(&self, id: PaymentId) -> Option<&Payment> {
        self.list_by_name(id).next()
    }

    fn find_by_request(&self, row: &Instruction) -> Option<&Payment> {
        self.by_request_key.get(&row.id.get_request_key()).map(|&index| &self.payments[index])
    }

    fn find_payment(&self, row: &Instruction) -> Option<&Payment> {
        self.find_by_request(row).or_else(|| self.find_by_name(row.id))
    }

    /// Returns, for each recipient, a number of row ids that includes all that the batch has paid.
    ///
    /// Version 0.2.0 could pay a payee's rows in any order, so all indexes are searched for a payment that it may have made.
    fn count_row_ids(&self, batch_name: &str) -> BTreeMap<AccountId, usize> {
        let (mut id_counts, mut unordered_keys) = (BTreeMap::new(), BTreeMap::<_, HashSet<_>>::new());
        for (&key, indexes) in &self.by_caller_key {
            let Payment { terms, label, .. } = &self.payments[indexes[0]];
            let Destination::Account(recipient) = terms.destination else { continue };
            *id_counts.entry(recipient).or_insert(MAX_REMOVED_ROWS) += 1;
            // A random salt of 0.2.0 can equal that of a group.
            if matches!(label, PaymentLabel::Unmarked | PaymentLabel::Group(_)) {
                unordered_keys.entry(recipient).or_default().insert(key);
            }
        }
        for (recipient, mut keys) in unordered_keys {
            let id_count = id_counts.entry(recipient).or_default();
            for index in 0..MAX_ROW_COUNT {
                if keys.remove(&PaymentId::from_batch_row(batch_name, recipient, index as u32).get_caller_key()) {
                    *id_count = (index + 1).max(*id_count);
                }
                if keys.is_empty() {
                    break;
                }
            }
        }
        id_counts
    }

    /// Lists the first `id_count` row ids of `recipient`, with one id for each payment.
    ///
    /// Two copies of the wallet can make two ids aliases of the same two payments, and both then resolve to the first.
    /// The other payment's own id replaces the duplicate.
    fn list_row_ids(&self, batch_name: &str, recipient: AccountId, id_count: usize) -> Vec<PaymentId> {
        let ids =
            Vec::from_iter((0..id_count as u32).map(|index| PaymentId::from_batch_row(batch_name, recipient, index)));
        let resolve_id = |id: PaymentId| self.find_by_name(id).map(|payment| payment.id);
        let mut reachable_ids: HashSet<_> = ids.iter().copied().filter_map(resolve_id).collect();
        let targets = ids.iter().flat_map(|&id| self.list_by_name(id)).map(|payment| payment.id);
        let mut shadowed_ids = targets.filter(|&id| resolve_id(id) == Some(id) && reachable_ids.insert(id));
        let mut visited_ids = HashSet::new();
        let select_id = |&id: &PaymentId| match resolve_id(id) {
            Some(payment_id) if !visited_ids.insert(payment_id) => shadowed_ids.next(),
            _ => Some(id),
        };
        ids.iter().filter_map(select_id).collect()
    }

    /// Numbers the rows of one payee, so that a paid row keeps its id wherever it is in the file. The other rows take the
    /// remaining paid ids, so an edited row conflicts with its payment, and then the lowest unpaid ones in their order of
    /// payment. `listed_ids` are the payments whose own requests are in the file.
    fn match_rows(&self, rows: Vec<&mut Instruction>, mut ids: Vec<PaymentId>, listed_ids: &HashSet<PaymentId>) {
        let (mut by_request, mut by_terms) = (HashMap::new(), HashMap::<_, VecDeque<_>>::new());
        for (index, row) in rows.iter().enumerate() {
            match self.find_by_request(row) {
                Some(payment) => _ = by_request.insert(payment.id, index),
                None => by_terms.entry(row.to_terms()).or_default().push_back(index),
            }
        }
        let mut rows: Vec<_> = rows.into_iter().map(Some).collect();
        ids.retain(|&id| {
            let Some(payment) = self.find_by_name(id) else { return true };
            // No other row can be an edited version of a payment whose request is in the file.
            let is_settled = self.list_by_name(id).all(|payment| listed_ids.contains(&payment.id));
            let index = by_request
                .remove(&payment.id)
                .or_else(|| by_terms.get_mut(&payment.terms).filter(|_| !is_settled)?.pop_front());
            index.and_then(|index| rows[index].take()).map(|row| set_id(row, id)).is_none() && !is_settled
        });
        let (paid_ids, unpaid_ids): (Vec<_>, Vec<_>) = ids.into_iter().partition(|&id| self.find_by_name(id).is_some());
        // A row whose request is paid needs an unpaid id as its alias.
        let (prepaid_rows, mut rows): (Vec<_>, Vec<_>) =
            rows.into_iter().flatten().partition(|row| self.find_by_request(row).is_some());
        let mut unpaid_rows = rows.split_off(paid_ids.len().min(rows.len()));
        unpaid_rows.sort_by_key(|row| row.get_expiry_ms());
        let new_ids = prepaid_rows.into_iter().chain(unpaid_rows).zip(unpaid_ids);
        rows.into_iter().zip(paid_ids).chain(new_ids).for_each(|(row, id)| set_id(row, id));
    }

    fn list_paid_ids(&self, rows: &[Instruction]) -> HashSet<PaymentId> {
        rows.iter().filter_map(|row| self.find_payment(row)).map(|payment| payment.id).collect()
    }

    /// Gives an unpaid row the id of a paid one with its amount that the file no longer has. That is the same row with
    /// another payee, and so conflicts with its payment. The memo does not count, because the payee's request sets it.
    fn match_replaced_payees(&self, rows: &mut [Instruction], row_ids: impl Iterator<Item = PaymentId>) {
        let (listed_ids, mut removed_ids) = (self.list_paid_ids(rows), HashMap::<_, Vec<_>>::new());
        for id in row_ids {
            if let Some(payment) = self.find_by_name(id).filter(|payment| !listed_ids.contains(&payment.id)) {
                removed_ids.entry(payment.terms.amount.0).or_default().push(id);
            }
        }
        for row in rows.iter_mut().filter(|row| self.find_payment(row).is_none()) {
            if let Some(id) = removed_ids.get_mut(&row.amount.0).and_then(Vec::pop) {
                set_id(row, id);
            }
        }
    }

    /// Fails if an unpaid row has the terms of a payment that may lack its name, and no confirmed row with those has followed.
    fn check_unmarked_payments(&self, rows: &[Instruction]) -> Result<(), BatchError> {
        let (listed_ids, mut references) = (self.list_paid_ids(rows), HashMap::new());
        for Payment { id, terms, label, reference } in &self.payments {
            let has_name = listed_ids.contains(id) || self.aliased_ids.contains(id);
            match (label, reference) {
                (PaymentLabel::Confirmed, Some(_)) => _ = references.remove(terms),
                (PaymentLabel::Unmarked, Some(reference)) if !has_name => _ = references.insert(terms, *reference),
                _ => {}
            }
        }
        for (index, row) in rows.iter().enumerate().filter(|(_, row)| self.find_payment(row).is_none()) {
            if let Some(&reference) = references.get(&row.to_terms()) {
                return Err(BatchError::PossibleDuplicate { index, reference });
            }
        }
        Ok(())
    }
}

fn set_id(row: &mut Instruction, id: PaymentId) {
    row.id = PaymentId::from_keys(row.id.get_request_key(), id.get_caller_key());
}

/// Gives each row with a bare address a request key that depends on its terms, and not on the file's other rows.
///
/// A lost copy's attempt can commit after this copy has renumbered the rows.
fn assign_request_keys(batch_name: &str, rows: &mut [Instruction]) {
    let mut row_counts = HashMap::<_, u32>::new();
    for row in rows.iter_mut().filter(|row| row.get_request().is_none()) {
        let terms = row.to_terms();
        let row_count = row_counts.entry(terms.clone()).or_default();
        row.id = PaymentId::derive(&("row", batch_name, terms, *row_count));
        *row_count += 1;
    }
}

impl Account {
    /// Names the `rows` of the batch `batch_name`, so that [`crate::Input::PayBatch`] pays only those that no earlier run has
    /// paid, even if the file was sorted or a request was replaced. A changed paid row then conflicts with its payment.
    ///
    /// Call it after [`crate::Event::Synced`], so that it knows the payments of other copies. It reads the whole history.
    pub fn assign_row_ids(
        &self,
        reader: &dyn RecordReader,
        batch_name: &str,
        rows: &mut [Instruction],
        check: RowCheck,
    ) -> Result<(), BatchError> {
        let index = Step::run_query(reader, 0, |step| PaymentIndex::read(self, step))?;
        assign_request_keys(batch_name, rows);
        let id_counts = index.count_row_ids(batch_name);
        let listed_ids = rows.iter().filter_map(|row| index.find_by_request(row)).map(|payment| payment.id).collect();
        let mut rows_by_payee = BTreeMap::<_, Vec<_>>::new();
        for row in rows.iter_mut() {
            if let Some(address) = row.get_address() {
                rows_by_payee.entry(address.account_id).or_default().push(row);
            }
        }
        for (recipient, mut rows) in rows_by_payee {
            // An older copy of the wallet must arrive at the same ids for an unchanged file.
            rows.sort_by_key(|row| row.get_request().is_some());
            let id_count = rows.len() + id_counts.get(&recipient).unwrap_or(&0);
            index.match_rows(rows, index.list_row_ids(batch_name, recipient, id_count), &listed_ids);
        }
        let list_ids = |(recipient, id_count)| index.list_row_ids(batch_name, recipient, id_count);
        index.match_replaced_payees(rows, id_counts.into_iter().flat_map(list_ids));
        match check {
            RowCheck::None => {}
            RowCheck::Unconfirmed => index.check_unmarked_payments(rows)?,
            RowCheck::Confirmed => rows.iter_mut().for_each(|row| row.label = PaymentLabel::Confirmed),
        }
        Ok(())
    }
}
