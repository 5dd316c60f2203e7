//! The ids of a batch's rows, which number the rows of each payee.

use super::payroll::MAX_ROW_COUNT;
use septet_crypto::AccountId;
use septet_first_circuit::{Account, Destination, Event, Instruction, PaymentId, Transfer};
use std::collections::{HashMap, HashSet};

/// How many unpaid ids, such as those of expired attempts, may precede one that this version has paid.
const MAX_REMOVED_ROWS: usize = 16;

pub(super) fn derive_row_id(batch_name: &str, account_id: AccountId, index: u32) -> PaymentId {
    PaymentId::derive(&("batch", batch_name, Some(account_id), index))
}

/// Returns, for each recipient of `transfers`, a number of row ids that includes all that the batch has paid.
///
/// Version 0.2.0 could pay a payee's rows in any order, so all indexes are searched for a payment that it may have made.
fn count_row_ids(
    account: &Account,
    transfers: &HashMap<[u8; 8], &Transfer>,
    batch_name: &str,
) -> HashMap<AccountId, usize> {
    let mut id_counts = HashMap::new();
    let mut unordered_keys = HashMap::<_, HashSet<_>>::new();
    for (&key, Transfer { id, destination, .. }) in transfers {
        let Destination::Account { recipient, .. } = *destination else { continue };
        *id_counts.entry(recipient).or_insert(MAX_REMOVED_ROWS) += 1;
        // The version of a pending payment is not known, and a random salt of 0.2.0 can equal that of a group.
        let is_pending = account.find_payment(id).is_none();
        if is_pending || account.is_from_earlier_version(id) || account.get_payment_group(id).is_some() {
            unordered_keys.entry(recipient).or_default().insert(key);
        }
    }
    for (recipient, mut keys) in unordered_keys {
        let id_count = id_counts.entry(recipient).or_default();
        for index in 0..MAX_ROW_COUNT {
            if keys.remove(&derive_row_id(batch_name, recipient, index as u32).get_caller_key()) {
                *id_count = (index + 1).max(*id_count);
            }
            if keys.is_empty() {
                break;
            }
        }
    }
    id_counts
}

/// Returns the caller keys that name only payments whose own requests are among `instructions`. No other row can be an
/// edited version of those. Two copies of the wallet can give such a payment several keys.
fn list_settled_keys(
    account: &Account,
    transfers: &HashMap<[u8; 8], &Transfer>,
    instructions: &[Instruction],
) -> HashSet<[u8; 8]> {
    let request_transfers = instructions.iter().filter_map(|instruction| account.find_request_transfer(instruction));
    let listed_ids: HashSet<_> = request_transfers.map(|transfer| transfer.id).collect();
    let mut keys: HashSet<_> =
        transfers.iter().filter(|(_, transfer)| listed_ids.contains(&transfer.id)).map(|(key, _)| *key).collect();
    for alias in account.list_id_aliases() {
        let event = account.find_payment(alias).map(|entry| &entry.event);
        if !matches!(event, Some(Event::Sent(transfer)) if listed_ids.contains(&transfer.id)) {
            keys.remove(&alias.get_caller_key());
        }
    }
    keys
}

/// Returns the ids of the committed payments of all aliases, by the alias's caller key.
fn index_alias_targets(account: &Account) -> HashMap<[u8; 8], Vec<PaymentId>> {
    let mut targets = HashMap::<_, Vec<_>>::new();
    for alias in account.list_id_aliases() {
        if let Some(Event::Sent(transfer)) = account.find_payment(alias).map(|entry| &entry.event) {
            targets.entry(alias.get_caller_key()).or_default().push(transfer.id);
        }
    }
    targets
}

/// Returns `ids` with one id for each payment in `transfers`.
///
/// Two copies of the wallet can make two ids aliases of the same two payments, and both then resolve to the first.
/// The other payment's own id replaces the duplicate.
fn deduplicate_ids(
    ids: Vec<PaymentId>,
    transfers: &HashMap<[u8; 8], &Transfer>,
    alias_targets: &HashMap<[u8; 8], Vec<PaymentId>>,
) -> Vec<PaymentId> {
    let resolve_id = |id: &PaymentId| transfers.get(&id.get_caller_key()).map(|transfer| transfer.id);
    let mut reachable_ids: HashSet<_> = ids.iter().filter_map(resolve_id).collect();
    let targets = ids.iter().filter_map(|id| alias_targets.get(&id.get_caller_key())).flatten();
    let mut shadowed_ids = targets.filter(|&&id| resolve_id(&id) == Some(id) && reachable_ids.insert(id));
    let mut visited_ids = HashSet::new();
    let select_id = |id| match resolve_id(id) {
        Some(payment_id) if !visited_ids.insert(payment_id) => shadowed_ids.next(),
        _ => Some(id),
    };
    ids.iter().filter_map(select_id).copied().collect()
}

struct Row<'a> {
    instruction: &'a mut Instruction,
    /// The payment of the row's own request, which no other id can change.
    request_payment_id: Option<PaymentId>,
}

/// Renumbers the rows of each payee that the batch has paid before, so that a paid row keeps its id wherever it is in
/// the file. The other rows take the remaining paid ids, so an edited row conflicts with its payment, and then the
/// lowest unpaid ones in their order of payment. The paid ids therefore have no gap, however many rows are removed.
pub(super) fn match_paid_rows(account: &Account, instructions: &mut [Instruction], batch_name: &str) {
    let (transfers, mut rows_by_payee) = (account.index_transfers(), HashMap::<_, Vec<_>>::new());
    let settled_keys = list_settled_keys(account, &transfers, instructions);
    for instruction in instructions.iter_mut() {
        if let Destination::Account { recipient, .. } = instruction.transfer().destination {
            let request_payment_id = account.find_request_transfer(instruction).map(|transfer| transfer.id);
            rows_by_payee.entry(recipient).or_default().push(Row { instruction, request_payment_id });
        }
    }
    let has_same_request = |row: &Row<'_>, transfer: &Transfer| row.request_payment_id == Some(transfer.id);
    let has_same_terms = |row: &Row<'_>, transfer: &Transfer| {
        let Transfer { amount, destination, .. } = row.instruction.transfer();
        row.request_payment_id.is_none() && (amount, destination) == (&transfer.amount, &transfer.destination)
    };
    let id_counts = count_row_ids(account, &transfers, batch_name);
    let alias_targets = index_alias_targets(account);
    for (account_id, mut rows) in rows_by_payee {
        let id_count = (rows.len() + id_counts.get(&account_id).unwrap_or(&0)) as u32;
        let ids: Vec<_> = (0..id_count).map(|index| derive_row_id(batch_name, account_id, index)).collect();
        // An older copy of the wallet must arrive at the same ids for an unchanged file.
        let indexes: HashMap<_, _> = ids.iter().map(|id| id.get_caller_key()).zip(0u32..).collect();
        rows.sort_by_key(|row| {
            (row.request_payment_id.is_some(), indexes.get(&row.instruction.transfer().id.get_caller_key()))
        });
        let mut ids = deduplicate_ids(ids, &transfers, &alias_targets);
        for is_match in [&has_same_request as &dyn Fn(&Row<'_>, &Transfer) -> bool, &has_same_terms] {
            ids.retain(|&id| {
                let transfer = transfers.get(&id.get_caller_key());
                let row_index = transfer.and_then(|transfer| rows.iter().position(|row| is_match(row, transfer)));
                row_index.map(|row_index| set_id(rows.remove(row_index), id)).is_none()
                    && !settled_keys.contains(&id.get_caller_key())
            });
        }
        let (paid_ids, unpaid_ids): (Vec<_>, Vec<_>) =
            ids.into_iter().partition(|id| transfers.contains_key(&id.get_caller_key()));
        // A row whose request is paid needs an unpaid id as its alias.
        let (prepaid_rows, mut rows): (Vec<_>, Vec<_>) =
            rows.into_iter().partition(|row| row.request_payment_id.is_some());
        let mut unpaid_rows = rows.split_off(paid_ids.len().min(rows.len()));
        unpaid_rows.sort_by_key(|row| row.instruction.get_order_key());
        let new_ids = prepaid_rows.into_iter().chain(unpaid_rows).zip(unpaid_ids);
        rows.into_iter().zip(paid_ids).chain(new_ids).for_each(|(row, id)| set_id(row, id));
    }
    match_replaced_payees(account, &transfers, &alias_targets, &id_counts, instructions, batch_name);
}

/// Gives an unpaid row the id of a paid one with its amount that the file no longer has. That is the same row with
/// another payee, and so conflicts with its payment. The memo does not count, because the payee's request sets it.
fn match_replaced_payees(
    account: &Account,
    transfers: &HashMap<[u8; 8], &Transfer>,
    alias_targets: &HashMap<[u8; 8], Vec<PaymentId>>,
    id_counts: &HashMap<AccountId, usize>,
    instructions: &mut [Instruction],
    batch_name: &str,
) {
    let find_transfer = |instruction: &Instruction| {
        let find_by_name = || transfers.get(&instruction.transfer().id.get_caller_key()).copied();
        account.find_request_transfer(instruction).or_else(find_by_name)
    };
    let listed_ids: HashSet<_> = instructions.iter().filter_map(find_transfer).map(|transfer| transfer.id).collect();
    let mut removed_ids = HashMap::<_, Vec<_>>::new();
    for (&recipient, &id_count) in id_counts {
        let ids = (0..id_count as u32).map(|index| derive_row_id(batch_name, recipient, index)).collect();
        for id in deduplicate_ids(ids, transfers, alias_targets) {
            if let Some(transfer) = transfers.get(&id.get_caller_key())
                && !listed_ids.contains(&transfer.id)
            {
                removed_ids.entry(transfer.amount.0).or_default().push(id);
            }
        }
    }
    for instruction in instructions.iter_mut().filter(|instruction| find_transfer(instruction).is_none()) {
        if let Some(id) = removed_ids.get_mut(&instruction.transfer().amount.0).and_then(Vec::pop) {
            *instruction = instruction.clone().with_id(id);
        }
    }
}

fn set_id(row: Row<'_>, id: PaymentId) {
    *row.instruction = row.instruction.clone().with_id(id);
}
