//! The change record of a payment of the first circuit.

use crate::keys::{FirstCircuitKeys, Salt};
use crate::{Memo, PaymentRequest, Transfer};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_account::{Keys, open_content, seal_content};
use septet_crypto::{Amount, Note, NoteCommitment};
use septet_ledger::{NOTE_CIPHERTEXT_SIZE, NoteCiphertext, OutputNote};

/// The content of output 0: all that a restored wallet needs to know of a payment that it made.
#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChangeRecord {
    pub salt: Salt,
    pub change_amount: Amount,
    /// The position of input 1, unless it is a dummy.
    pub second_input: Option<u64>,
    /// The number of payment requests issued so far.
    pub request_count: u32,
    pub transfer: Transfer,
}

impl ChangeRecord {
    pub fn encrypt(&self, keys: &Keys, commitment: &NoteCommitment) -> NoteCiphertext {
        let mut ciphertext = [0; NOTE_CIPHERTEXT_SIZE];
        seal_content(&keys.derive_change_key(commitment), self, &mut ciphertext);
        NoteCiphertext(ciphertext)
    }

    /// Returns the record and the change note if `output` is the wallet's own change.
    pub fn decrypt(keys: &Keys, output: &OutputNote) -> Option<(Self, Note)> {
        let record: Self = open_content(&keys.derive_change_key(&output.commitment), &output.ciphertext.0)?;
        let blinding = keys.derive_change_blinding(&record.salt);
        let note =
            Note { owner: keys.get_address().account_id, amount: record.change_amount, is_registered: true, blinding };
        (note.commit() == output.commitment).then_some((record, note))
    }
}

/// Decrypts `output`, unless the payment names another request than `request`. The caller checks the tag.
pub(crate) fn decrypt_request_payment(
    keys: &Keys,
    output: &OutputNote,
    request: &PaymentRequest,
) -> Option<(Note, Memo)> {
    let (note, content) = keys.decrypt_payment(output)?;
    (content.request_fingerprint == Some(request.compute_fingerprint())).then_some((note, content.memo))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Destination, Instruction, PaymentId};
    use septet_crypto::BankId;
    use septet_ledger::NoteTag;

    fn create_output(note: &Note, ciphertext: NoteCiphertext) -> OutputNote {
        OutputNote { commitment: note.commit(), tag: NoteTag([0; 16]), ciphertext }
    }

    #[test]
    fn fits_the_largest_change_record() {
        let keys = Keys::derive(&[1; 64], BankId::ALL[0]);
        let memo = "m".repeat(Memo::MAX_BYTES).parse().unwrap();
        let payment = Instruction::for_address(&keys.get_address(), Amount(1), memo, PaymentId::generate());
        let page_list = Destination::PageList { pages: vec![u64::MAX; Destination::MAX_PAGE_COUNT] };
        for Instruction { transfer, .. } in [payment, Instruction::for_self(page_list, Amount::ZERO)] {
            let record = ChangeRecord {
                salt: [2; 16],
                change_amount: Amount(3),
                second_input: Some(4),
                request_count: 5,
                transfer,
            };
            let blinding = keys.derive_change_blinding(&record.salt);
            let note = Note { owner: keys.get_address().account_id, amount: Amount(3), is_registered: true, blinding };
            let ciphertext = record.encrypt(&keys, &note.commit());
            assert_eq!(ChangeRecord::decrypt(&keys, &create_output(&note, ciphertext)), Some((record, note)));
            assert_eq!(
                ChangeRecord::decrypt(&keys, &create_output(&Note { amount: Amount(4), ..note }, ciphertext)),
                None
            );
        }
    }
}
