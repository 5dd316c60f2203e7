//! The ids of a batch's rows, which number the rows of each payee.

use septet_crypto::AccountId;
use septet_wallet::{Account, Destination, Instruction, PaymentId, Transfer};
use std::collections::{HashMap, HashSet};

/// How many more rows a payee may have had in an earlier run of the batch.
const MAX_REMOVED_ROWS: usize = 16;

pub(super) fn derive_row_id(batch_name: &str, account_id: AccountId, index: u32) -> PaymentId {
    PaymentId::derive(&("batch", batch_name, Some(account_id), index))
}

struct Row<'a> {
    instruction: &'a mut Instruction,
    /// The payment of the row's own request, which no other id can change.
    request_payment_id: Option<PaymentId>,
}

/// Renumbers the rows of each payee that the batch has paid before, so that a paid row keeps its id wherever it is in
/// the file. The other rows take the remaining paid ids, so an edited row conflicts with its payment, and then the
/// lowest unpaid ones.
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
    for (account_id, mut rows) in rows_by_payee {
        let id_count = (rows.len() + MAX_REMOVED_ROWS) as u32;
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
        // The rows whose requests are paid come last, and need an unpaid id as their alias.
        let unpaid_row_count = rows.iter().filter(|row| row.request_payment_id.is_none()).count();
        let (paid_ids, unpaid_ids): (Vec<_>, Vec<_>) =
            ids.into_iter().partition(|id| transfers.contains_key(&id.get_caller_key()));
        let ids = paid_ids.into_iter().take(unpaid_row_count).chain(unpaid_ids);
        rows.into_iter().zip(ids).for_each(|(row, id)| set_id(row, id));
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
    let mut payment_counts = HashMap::<_, usize>::new();
    for transfer in transfers.values() {
        if let Destination::Account { recipient, .. } = transfer.destination {
            *payment_counts.entry(recipient).or_default() += 1;
        }
    }
    let mut removed_ids = HashMap::<_, Vec<_>>::new();
    for (recipient, payment_count) in payment_counts {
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
