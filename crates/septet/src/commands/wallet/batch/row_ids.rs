//! The ids of a batch's rows, which number the rows of each payee.

use septet_crypto::AccountId;
use septet_wallet::{Account, Destination, Instruction, PaymentId, Transfer};
use std::collections::HashMap;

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
/// the file. The other rows take the lowest remaining ids, so an edited row conflicts with its payment.
pub(super) fn match_paid_rows(account: &Account, instructions: &mut [Instruction], batch_name: &str) {
    let (transfers, mut rows_by_payee) = (account.index_transfers(), HashMap::<_, Vec<_>>::new());
    for instruction in instructions {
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
        rows.into_iter().zip(ids).for_each(|(row, id)| set_id(row, id));
    }
}

fn set_id(row: Row<'_>, id: PaymentId) {
    *row.instruction = row.instruction.clone().with_id(id);
}
