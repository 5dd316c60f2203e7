//! The ids of a batch's rows, which number the rows of each payee.

use septet_crypto::AccountId;
use septet_wallet::{Account, Destination, Instruction, PaymentId, Transfer};
use std::collections::{HashMap, HashSet};

/// How many unpaid ids may precede a paid one. Version 0.2.0 did not number a payee's rows in their order of payment.
const MAX_REMOVED_ROWS: usize = 16;

pub(super) fn derive_row_id(batch_name: &str, account_id: AccountId, index: u32) -> PaymentId {
    PaymentId::derive(&("batch", batch_name, Some(account_id), index))
}

/// Returns the number of `transfers` to each account.
fn count_payments(transfers: &HashMap<[u8; 8], &Transfer>) -> HashMap<AccountId, usize> {
    let mut payment_counts = HashMap::<_, usize>::new();
    for transfer in transfers.values() {
        if let Destination::Account { recipient, .. } = transfer.destination {
            *payment_counts.entry(recipient).or_default() += 1;
        }
    }
    payment_counts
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
    let payment_counts = count_payments(&transfers);
    for (account_id, mut rows) in rows_by_payee {
        let id_count = (rows.len() + payment_counts.get(&account_id).unwrap_or(&0) + MAX_REMOVED_ROWS) as u32;
        let mut ids: Vec<_> = (0..id_count).map(|index| derive_row_id(batch_name, account_id, index)).collect();
        // An older copy of the wallet must arrive at the same ids for an unchanged file.
        let indexes: HashMap<_, _> = ids.iter().map(|id| id.get_caller_key()).zip(0u32..).collect();
        rows.sort_by_key(|row| {
            (row.request_payment_id.is_some(), indexes.get(&row.instruction.transfer().id.get_caller_key()))
        });
        for is_match in [&has_same_request as &dyn Fn(&Row<'_>, &Transfer) -> bool, &has_same_terms] {
            ids.retain(|&id| {
                let transfer = transfers.get(&id.get_caller_key());
                let row_index = transfer.and_then(|transfer| rows.iter().position(|row| is_match(row, transfer)));
                row_index.map(|row_index| set_id(rows.remove(row_index), id)).is_none()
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
    match_replaced_payees(account, &transfers, instructions, batch_name);
}

/// Gives an unpaid row the id of a paid one with its amount that the file no longer has. That is the same row with
/// another payee, and so conflicts with its payment. The memo does not count, because the payee's request sets it.
fn match_replaced_payees(
    account: &Account,
    transfers: &HashMap<[u8; 8], &Transfer>,
    instructions: &mut [Instruction],
    batch_name: &str,
) {
    let find_transfer = |instruction: &Instruction| {
        let find_by_name = || transfers.get(&instruction.transfer().id.get_caller_key()).copied();
        account.find_request_transfer(instruction).or_else(find_by_name)
    };
    let listed_ids: HashSet<_> = instructions.iter().filter_map(find_transfer).map(|transfer| transfer.id).collect();
    let mut removed_ids = HashMap::<_, Vec<_>>::new();
    for (recipient, payment_count) in count_payments(transfers) {
        for id in
            (0..(payment_count + MAX_REMOVED_ROWS) as u32).map(|index| derive_row_id(batch_name, recipient, index))
        {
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
