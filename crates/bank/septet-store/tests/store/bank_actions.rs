//! Audit anchors, and the query of one bank's actions.

use crate::{
    archive::{MemoryStorage, archive_all, create_archiver},
    rule_versions::create_first_version_bank,
    test_bank::*,
};
use septet_crypto::{Amount, BankId};
use septet_ledger::{
    AuditAnchor, BankAction, Operation, Rejection, Sequence,
    execution::Outcome,
    view::{BankActionPage, ListBankActions, QueryError, TypedQuery as _},
};
use septet_store::Disk as _;
use std::sync::Arc;

fn create_anchor(bank: &TestBank, number: u64, byte: u8) -> Operation {
    bank.sign_action(BankAction::AnchorAuditLog(AuditAnchor { number, ciphertext: [byte; _] }))
}

#[test]
fn accepts_one_anchor_per_number_from_second_version() {
    let mut bank = create_first_version_bank();
    bank.assert_rejected(&create_anchor(&bank, 1, 0), Rejection::InactiveRule);

    let mut bank = TestBank::with_escrow_key();
    let Operation::Bank(mut forged) = create_anchor(&bank, 1, 0) else { unreachable!() };
    forged.action = BankAction::AnchorAuditLog(AuditAnchor { number: 1, ciphertext: [1; _] });
    bank.assert_rejected(&Operation::Bank(forged), Rejection::InvalidSignature);
    let sequence = bank.assert_accepted(&create_anchor(&bank, 1, 0));
    assert_eq!(bank.submit_operation(&create_anchor(&bank, 1, 1)), Outcome::Duplicate { sequence });
    bank.assert_accepted(&create_anchor(&bank, 2, 0));
}

#[test]
fn lists_every_action_of_one_bank_across_pages() {
    let mut bank = TestBank::with_escrow_key();
    let first_sequence = Sequence(bank.store.get_checkpoint().entry_count);
    let mut operations = vec![bank.create_registration(1), bank.create_payment(0), bank.create_deposit(1, Amount(5))];
    operations.extend((0..1100).map(|number| create_anchor(&bank, number, 0)));
    operations.extend([bank.create_payment(1), bank.create_deposit(1, Amount(6)), bank.create_payment(2)]);
    bank.commit_block(1, operations.clone());

    let end_sequence = Sequence(bank.store.get_checkpoint().entry_count);
    for (signer, expected_count) in [(BANK_1, 1103), (BankId::ALL[1], 0)] {
        let first_page = bank.run_query(ListBankActions { bank: signer, first_sequence, end_sequence });
        let last_page =
            bank.run_query(ListBankActions { bank: signer, first_sequence: first_page.next_sequence, end_sequence });
        assert!(first_page.next_sequence < last_page.next_sequence);
        assert_eq!(last_page.next_sequence, end_sequence);
        let actions = [first_page.actions, last_page.actions].concat();
        assert_eq!(actions.len(), expected_count);
        for (entry, action) in actions {
            assert_eq!(bank.sign_action(action), operations[(entry.sequence.0 - first_sequence.0) as usize]);
        }
    }
}

#[test]
fn lists_archived_actions_without_reading_the_records_of_payments() {
    let mut bank = TestBank::with_escrow_key();
    for number in 0..6 {
        let operations =
            [bank.create_payments(2_000 * number..2_000 * (number + 1)), vec![create_anchor(&bank, number, 0)]];
        bank.commit_block(400, operations.concat());
    }
    let end_sequence = Sequence(bank.store.get_checkpoint().entry_count);
    let query = ListBankActions { bank: BANK_1, first_sequence: Sequence(2_006), end_sequence };
    let expected = bank.run_query(query);
    assert_eq!((expected.actions.len(), expected.next_sequence), (5, end_sequence));
    let storage = Arc::<MemoryStorage>::default();
    archive_all(&mut create_archiver(&bank, &storage)).unwrap();

    // The archive is not needed for a range without control entries.
    let empty_page = bank.run_query(ListBankActions { end_sequence: Sequence(4_006), ..query });
    assert_eq!(empty_page, BankActionPage { actions: Vec::new(), next_sequence: Sequence(4_006) });
    assert_eq!(bank.store.get_reader().run_query(query), Err(QueryError::HistoryUnavailable));
    let expected = Ok(ListBankActions::wrap_output(expected));
    assert_eq!(bank.store.get_reader().answer_from_archive(query.into()), expected);

    bank.disk.open_file("archive-control-entries.000000").unwrap().write_at(0, &[0xff; 96]).unwrap();
    assert_eq!(bank.store.get_reader().answer_from_archive(query.into()), expected);
    let query = ListBankActions { end_sequence: Sequence(end_sequence.0 + 1), ..query };
    assert_eq!(bank.store.get_reader().run_query(query), Err(QueryError::NotCertified));
}

#[test]
fn lists_local_actions_without_reading_the_records_of_most_payments() {
    let mut bank = TestBank::with_escrow_key();
    bank.commit_block(1, [vec![create_anchor(&bank, 0, 0)], bank.create_payments(0..1_000)].concat());
    let end_sequence = Sequence(bank.store.get_checkpoint().entry_count);
    // A read of any record in the last 40% of the ledger fails.
    let records = bank.disk.open_file("entries.000000").unwrap();
    let size = records.get_size().unwrap();
    records.write_at(size * 6 / 10, &vec![0xff; size as usize * 4 / 10]).unwrap();
    let page = bank.run_query(ListBankActions { bank: BANK_1, first_sequence: Sequence(0), end_sequence });
    let sequences = Vec::from_iter(page.actions.iter().map(|(entry, _)| entry.sequence.0));
    assert_eq!((sequences, page.next_sequence), (vec![0, 5], end_sequence));
}
