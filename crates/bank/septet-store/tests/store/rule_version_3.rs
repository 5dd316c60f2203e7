//! Each change of rule version 3, beside the outcome under version 2, which old blocks keep.

use crate::{
    consortium::*,
    keys::recover_share,
    rule_versions::{create_activation, create_bank},
    test_bank::*,
};
use septet_crypto::{AccountId, Amount, BankId, Digest, FREEZE_TREE_CAPACITY, OrderId, decode, encode};
use septet_escrow::{BadShareEvidence, CHUNK_SIZE, ChunkTargets};
use septet_ledger::{
    BankAction, Deposit, MAX_FREEZE_ACCOUNTS, NewKeys, Operation, OrderAction, Rejection, Resolution, ResolutionAction,
    RuleVersion,
    execution::{LedgerState, Outcome},
};

const BANK_6: BankId = BankId::ALL[5];
const BANK_7: BankId = BankId::ALL[6];

/// Returns the results of `run_scenario` under versions 2 and 3.
fn run_under_both_versions<T>(run_scenario: impl Fn(TestBank) -> T) -> [T; 2] {
    [RuleVersion::V2, RuleVersion::V3].map(create_bank).map(run_scenario)
}

fn to_rejection(outcome: Outcome) -> Option<Rejection> {
    if let Outcome::Rejected(rejection) = outcome { Some(rejection) } else { None }
}

#[test]
fn keeps_an_account_frozen_between_an_unfreeze_and_an_earlier_queued_freeze() {
    let is_frozen =
        |bank: &TestBank, index| bank.store.get_state().freezes.get_tree().find_gap(&derive_account(index)).is_none();
    let results = run_under_both_versions(|mut bank| {
        let [first, unrelated] = [0, 1].map(|index| bank.create_freeze(index, [index, 10 + index]));
        bank.commit_block(1, vec![first.clone(), unrelated.clone()]);
        assert_eq!(bank.submit_operation(&bank.create_freeze(2, [0, 2])), Outcome::Queued);
        bank.assert_accepted(&bank.create_unfreeze(3, &unrelated));
        assert_eq!(to_rejection(bank.submit_operation(&bank.create_unfreeze(4, &first))), None);
        bank.assert_rejected(&bank.create_unfreeze(5, &first), Rejection::UnknownFreeze);
        let was_frozen = is_frozen(&bank, 0);
        let mut bank = bank.restart_copy();
        bank.commit_block(3_000, Vec::new());
        assert_eq!([0, 2, 10].map(|index| is_frozen(&bank, index)), [true, true, false]);
        was_frozen
    });
    assert_eq!(results, [false, true]);
}

#[test]
fn reuses_freeze_list_capacity_in_the_block_that_frees_it() {
    let results = run_under_both_versions(|mut bank| {
        let first = bank.create_freeze(0, [0]);
        bank.assert_accepted(&first);
        let accounts = Vec::from_iter((1..FREEZE_TREE_CAPACITY as u64).map(|index| AccountId(index.into())));
        let freezes = accounts.chunks(MAX_FREEZE_ACCOUNTS).map(|chunk| {
            let action = OrderAction::Freeze { accounts: chunk.iter().copied().collect() };
            Operation::Order(add_approvals(bank.create_order(1, action)))
        });
        bank.commit_block(1, freezes.collect());
        let operations = vec![bank.create_unfreeze(2, &first), bank.create_freeze(3, [3]), bank.create_freeze(4, [4])];
        Vec::from_iter(bank.commit_block(1, operations).outcomes.into_iter().map(to_rejection))
    });
    let full = Some(Rejection::FreezeListFull);
    assert_eq!(results, [[None, full, full], [None, None, full]]);
}

#[test]
fn records_no_unsigned_or_oversized_evidence() {
    let results = run_under_both_versions(|mut bank| {
        let keys = NewKeys { worker_key: list_successor_keys(BANK_7).worker_key, ..NewKeys::default() };
        bank.assert_accepted(&bank.create_replacement(BANK_7, keys));
        [(BANK_7, "other", 1), (BANK_6, "custodian", CHUNK_SIZE + 1)].map(|(accused, purpose, share_count)| {
            let share = recover_share(&bank, accused, &derive_decryption_key(accused));
            let targets = ChunkTargets::new(Digest::default(), vec![share.get_key_set().public_key]).unwrap();
            let mut chunk = share.compute_chunk(bank.genesis.get_ledger_id(), OrderId(Digest::default()), 0, &targets);
            chunk.shares.resize(share_count, [0; 64]);
            let signed_chunk = chunk.sign(&derive_signing_key(purpose, accused));
            let blame = bank.sign_action(BankAction::Blame(BadShareEvidence { targets, signed_chunk }.into()));
            let empty_block = bank.restart_copy().commit_block(1, Vec::new());
            bank.commit_block(1, vec![blame]).checkpoint.history_root != empty_block.checkpoint.history_root
        })
    });
    assert_eq!(results, [[true; 2], [false; 2]]);
}

#[test]
fn refuses_a_successor_until_the_previous_one_has_its_share() {
    let results = run_under_both_versions(|mut bank| {
        bank.assert_accepted(&bank.create_resolution(ResolutionAction::Reshare));
        bank.assert_accepted(&bank.create_replacement(BANK_7, list_successor_keys(BANK_7)));
        // A bank that replaces only its custodian key keeps its share.
        let keys = NewKeys { custodian_key: list_successor_keys(BANK_1).custodian_key, ..NewKeys::default() };
        bank.assert_accepted(&bank.create_replacement(BANK_1, keys));
        to_rejection(bank.submit_operation(&bank.create_replacement(BANK_6, list_successor_keys(BANK_6))))
    });
    assert_eq!(results, [None, Some(Rejection::ResharingOpen)]);
}

#[test]
fn refuses_another_encoding_of_a_removed_key() {
    let results = run_under_both_versions(|mut bank| {
        let court_key = derive_successor_result_key(BANK_1).get_public_key();
        bank.assert_accepted(&bank.create_resolution(ResolutionAction::RemoveCourtKey { court_key }));
        let mut bytes = encode(&court_key);
        bytes[31] |= 0x80;
        let court_key = decode(&bytes).unwrap();
        let operations = [
            bank.create_resolution(ResolutionAction::RegisterCourtKey { court: "Court".into(), court_key }),
            bank.create_replacement(BANK_7, NewKeys { result_key: Some(court_key), ..NewKeys::default() }),
        ];
        operations.map(|operation| to_rejection(bank.restart_copy().submit_operation(&operation)))
    });
    assert_eq!(results, [[None; 2], [Some(Rejection::NonCanonicalKey); 2]]);
}

#[test]
fn refuses_a_withheld_reduction_after_the_activation() {
    let mut bank = create_bank(RuleVersion::V2);
    let ledger_id = bank.genesis.get_ledger_id();
    let create_limit = |limit: u64| {
        let action = ResolutionAction::SetIssuanceLimit { bank: BANK_1, limit: Amount(limit) };
        Operation::Resolution(add_approvals(Resolution { ledger_id, approval_deadline_ms: 10_000 + limit, action }))
    };
    bank.assert_accepted(&create_limit(4));
    bank.assert_accepted(&create_limit(3));
    bank.assert_accepted(&create_activation(&bank, 3, 0));
    let mut encodings = vec![encode(bank.store.get_state())];
    bank.assert_accepted(&create_limit(2));
    bank.assert_rejected(&create_limit(1), Rejection::InvalidResolution);
    encodings.push(encode(bank.store.get_state()));
    for bytes in encodings {
        assert_eq!(encode(&decode::<LedgerState>(&bytes).unwrap()), bytes);
    }
}

#[test]
fn accepts_each_deposit_id_prefix_once() {
    let results = run_under_both_versions(|mut bank| {
        bank.assert_accepted(&bank.create_registration(0));
        let [first, same_prefix, other_prefix, later] = [31, 16, 15, 17].map(|index| {
            let mut deposit_id = Digest::default();
            deposit_id.0[index] = 1;
            let deposit = Deposit { deposit_id, account_id: derive_account(0), amount: Amount(1) };
            bank.sign_action(BankAction::Deposit(deposit))
        });
        let mut outcomes = bank.commit_block(1, vec![first, same_prefix, other_prefix]).outcomes;
        outcomes.push(bank.restart_copy().submit_operation(&later));
        Vec::from_iter(outcomes.into_iter().map(to_rejection))
    });
    let repeated = Some(Rejection::RepeatedDepositId);
    assert_eq!(results, [[None; 4], [None, repeated, None, repeated]]);
}

/// Rule version 1 does not index deposit ids. A console compares each deposit with those of that version itself.
#[test]
fn indexes_a_deposit_id_of_version_1_at_its_next_use() {
    let mut bank = create_bank(RuleVersion::V1);
    bank.assert_accepted(&bank.create_registration(0));
    let [first, second, third] = [1, 2, 3].map(Amount).map(|amount| {
        let deposit = Deposit { deposit_id: Digest::default(), account_id: derive_account(0), amount };
        bank.sign_action(BankAction::Deposit(deposit))
    });
    bank.assert_accepted(&first);
    for rule_version in [2, 3] {
        bank.assert_accepted(&create_activation(&bank, rule_version, 0));
    }
    assert!(matches!(bank.submit_operation(&first), Outcome::Duplicate { .. }));
    bank.assert_accepted(&second);
    bank.assert_rejected(&third, Rejection::RepeatedDepositId);
}

/// Bank 2 proposes the public keys of a pending proposal of bank 7, in each kind of resolution.
#[test]
fn refuses_a_copied_key() {
    let mut bank = create_bank(RuleVersion::V3);
    let (keys, none) = (list_successor_keys(BANK_7), NewKeys::default());
    let encryption_key = keys.encryption_key.unwrap();
    let digest =
        Resolution::compute_owner_digest(&bank.genesis.get_ledger_id(), APPROVAL_DEADLINE_MS, BANK_2, &encryption_key);
    let owner_signature = derive_signing_key("custodian", BANK_2).sign(&digest);
    let copy_as_approval_key = |key: Option<_>| {
        bank.create_resolution(ResolutionAction::ReplaceApprovalKey { bank: BANK_2, approval_key: key.unwrap() })
    };
    let action = ResolutionAction::ReplaceEncryptionKey { bank: BANK_2, encryption_key, owner_signature };
    let ledger_id = bank.genesis.get_ledger_id();
    for copy in [
        Operation::Resolution(add_approvals(Resolution {
            ledger_id,
            approval_deadline_ms: APPROVAL_DEADLINE_MS,
            action,
        })),
        copy_as_approval_key(keys.approval_key),
        copy_as_approval_key(keys.consensus_key),
        bank.create_replacement(BANK_2, NewKeys { encryption_key: keys.encryption_key, ..none }),
        bank.create_replacement(BANK_2, NewKeys { result_key: keys.result_key, ..none }),
    ] {
        let rejection = to_rejection(bank.submit_operation(&copy));
        assert_eq!(rejection, Some(Rejection::ForeignKey), "the ledger accepts a copy of another bank's proposed key");
    }
    bank.assert_accepted(&bank.create_replacement(BANK_7, keys));

    let mut bank = create_bank(RuleVersion::V2);
    bank.assert_accepted(&bank.create_replacement(BANK_2, NewKeys { result_key: keys.result_key, ..none }));
}

#[test]
#[should_panic(expected = "an account pays while its approved freeze is queued")]
fn known_issue_stops_payments_at_the_fifth_approval_during_a_run_of_freezes() {
    let mut bank = TestBank::with_escrow_key();
    bank.assert_accepted(&bank.create_freeze(0, [0]));
    // This proof was made before the second freeze, so its sender may be account 1.
    let payment = bank.create_payment(0);
    bank.submit_operation(&bank.create_freeze(1, [1]));
    assert!(
        to_rejection(bank.submit_operation(&payment)).is_some(),
        "an account pays while its approved freeze is queued"
    );
}
