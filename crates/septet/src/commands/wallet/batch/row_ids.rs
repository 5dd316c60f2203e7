//! The ids of a batch's rows, which number the rows of each payee.

use septet_crypto::AccountId;
use septet_wallet::{Account, Destination, Event, Instruction, PaymentId, Transfer};
use std::collections::HashMap;

/// How many more rows a payee may have had in an earlier run of the batch.
const MAX_REMOVED_ROWS: usize = 16;

pub(super) fn derive_row_id(batch_name: &str, account_id: AccountId, index: u32) -> PaymentId {
    PaymentId::derive(&("batch", batch_name, Some(account_id), index))
}

/// Renumbers the rows of each payee that the batch has paid before, so that a paid row keeps its id wherever it is in
/// the file. The other rows take the lowest remaining ids, so an edited row conflicts with its payment.
pub(super) fn match_paid_rows(account: &Account, instructions: &mut [Instruction], batch_name: &str) {
    let (transfers, mut rows_by_payee) = (account.index_transfers(), HashMap::<_, Vec<_>>::new());
    for instruction in instructions {
        if let Destination::Account { recipient, .. } = instruction.transfer().destination {
            rows_by_payee.entry(recipient).or_default().push(instruction);
        }
    }
    let has_same_request = |row: &Instruction, transfer: &Transfer| {
        let entry = account.find_payment(&row.transfer().id).filter(|_| row.has_request());
        entry.is_some_and(|entry| matches!(&entry.event, Event::Sent(sent) if sent == transfer))
    };
    let has_same_terms = |row: &Instruction, transfer: &Transfer| {
        (row.transfer().amount, &row.transfer().destination) == (transfer.amount, &transfer.destination)
    };
    for (account_id, mut rows) in rows_by_payee {
        let id_count = (rows.len() + MAX_REMOVED_ROWS) as u32;
        let mut ids: Vec<_> = (0..id_count).map(|index| derive_row_id(batch_name, account_id, index)).collect();
        // An older copy of the wallet must arrive at the same ids for an unchanged file.
        let indexes: HashMap<_, _> = ids.iter().map(|id| id.get_caller_key()).zip(0u32..).collect();
        rows.sort_by_key(|row| indexes.get(&row.transfer().id.get_caller_key()));
        for is_match in [&has_same_request as &dyn Fn(&Instruction, &Transfer) -> bool, &has_same_terms] {
            ids.retain(|&id| {
                let transfer = transfers.get(&id.get_caller_key());
                let row_index = transfer.and_then(|transfer| rows.iter().position(|row| is_match(row, transfer)));
                row_index.map(|row_index| set_id(rows.remove(row_index), id)).is_none()
            });
        }
        rows.into_iter().zip(ids).for_each(|(row, id)| set_id(row, id));
    }
}

fn set_id(instruction: &mut Instruction, id: PaymentId) {
    *instruction = instruction.clone().with_id(id);
}
