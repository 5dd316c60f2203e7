//! The rules for generating and resharing the monthly keys.

use crate::memory_bank::MemoryBank;
use jubjub::{AffinePoint, ExtendedPoint, Fq, Fr};
use septet_crypto::{BankId, Digest, EscrowRandomness, KeyEpoch, Month, OrderId, QUORUM, decode, encode};
use septet_escrow::{ChunkTargets, Dealing, DecryptionKey, KeyShare, ShareChunk, combine_shares};
use septet_fixtures::*;
use septet_ledger::{
    Operation, Rejection, Resolution, ResolutionAction, RuleVersion, compute_month_start_ms,
    execution::{MONTH_GENERATION_INTERVAL_MS, MONTHS_AHEAD, MonthKeys, Outcome},
    view::{CommittedMonths, MonthsProof, ProvingParameters},
};
use std::time::Instant;

const BANK_7: BankId = BankId::ALL[6];

fn get_month_keys(bank: &MemoryBank) -> &MonthKeys {
    &bank.get_state().extension.month_keys
}

fn find_open_month(bank: &MemoryBank) -> Option<Month> {
    let state = bank.get_state();
    get_month_keys(bank).find_open_sharing(&state.keys, state.checkpoint.time_ms).map(|(month, _)| month)
}

fn find_anchor_month(bank: &MemoryBank, anchor_time_ms: u64) -> Option<Month> {
    bank.get_state().find_month_key(anchor_time_ms).map(|(month, _)| month)
}

fn advance_to(bank: &mut MemoryBank, time_ms: u64) {
    bank.commit_block(time_ms - bank.get_state().checkpoint.time_ms, Vec::new());
}

fn recover_month_share(bank: &MemoryBank, month: Month, owner: BankId, key: &DecryptionKey) -> KeyShare {
    recover_share_of(bank, &get_month_keys(bank).find_sharing(&bank.get_state().keys, month).unwrap(), owner, key)
}

/// Returns the month that is open, its epoch, and a valid dealing of `dealer`.
fn generate_dealing(bank: &MemoryBank, dealer: BankId) -> ((KeyEpoch, Month), Vec<u8>) {
    let state = bank.get_state();
    let (month, open) = get_month_keys(bank).find_open_sharing(&state.keys, state.checkpoint.time_ms).unwrap();
    let context = open.generation.get_context();
    let share =
        state.keys.is_resharing().then(|| recover_month_share(bank, month, dealer, &derive_decryption_key(dealer)));
    let dealing = Dealing::generate(context, dealer, share.as_ref(), &mut rand::rng()).unwrap();
    ((context.epoch, month), dealing.to_bytes())
}

fn create_month_dealing(bank: &MemoryBank, dealer: BankId) -> Operation {
    let (sharing, dealing) = generate_dealing(bank, dealer);
    sign_month_dealing(&bank.genesis.get_ledger_id(), dealer, sharing, dealing)
}

fn deal_month(bank: &mut MemoryBank, dealers: &[BankId]) {
    for &dealer in dealers {
        bank.assert_accepted(&create_month_dealing(bank, dealer));
    }
}

fn create_escrow_dealing(bank: &MemoryBank, dealer: BankId) -> Operation {
    let share = recover_share(bank, dealer, &derive_decryption_key(dealer));
    create_dealing(&get_open_context(bank.get_state()), dealer, Some(&share))
}

fn complete_resharing(bank: &mut MemoryBank, dealers: &[BankId]) {
    while find_open_month(bank).is_some() {
        deal_month(bank, dealers);
    }
    for &dealer in dealers {
        bank.assert_accepted(&create_escrow_dealing(bank, dealer));
    }
    assert!(!bank.get_state().keys.is_resharing());
}

/// Returns a bank with the keys of the first `count` months.
fn create_bank(count: usize) -> MemoryBank {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::LATEST);
    deal_month(&mut bank, &BankId::ALL[..QUORUM]);
    for _ in 1..count {
        bank.commit_block(MONTH_GENERATION_INTERVAL_MS, Vec::new());
        deal_month(&mut bank, &BankId::ALL[2..]);
    }
    bank
}

/// Interpolates the first share of each chunk at zero, whatever their number and epochs.
fn interpolate_shares(chunks: &[ShareChunk]) -> ExtendedPoint {
    let get_argument = |chunk: &ShareChunk| Fr::from(u64::from(chunk.header.bank.get()));
    let compute_term = |chunk: &ShareChunk| {
        let [u, v] = [0, 1].map(|index| Fq::from_bytes(&chunk.shares[0].as_chunks().0[index]).unwrap());
        let others = chunks.iter().filter(|other| other.header.bank != chunk.header.bank).map(get_argument);
        let weight: Fr = others.map(|other| other * (other - get_argument(chunk)).invert().unwrap()).product();
        AffinePoint::from_raw_unchecked(u, v) * weight
    };
    chunks.iter().map(compute_term).sum()
}

/// Returns the seven banks' decryption shares of `secret * G` under the key of `month`, after checking that any five
/// consecutive ones give `secret * PK_month` and that fewer do not.
fn decrypt_point(
    bank: &MemoryBank,
    month: Month,
    secret: &EscrowRandomness,
    keys: &[DecryptionKey],
) -> Vec<ShareChunk> {
    let targets = ChunkTargets::new(Digest::default(), vec![secret.derive_ephemeral_key()]).unwrap();
    let expected = secret.derive_shared_point(get_month_keys(bank).schedule.get_key(month).unwrap().get_public_key());
    let signer = derive_signing_key("custodian", BANK_1);
    let compute_shares = |owner: BankId| {
        let share = recover_month_share(bank, month, owner, &keys[owner.to_index()]);
        let chunk = share.compute_chunk(bank.genesis.get_ledger_id(), OrderId(Digest::default()), 0, &targets);
        let signed = chunk.clone().sign(&signer);
        (signed.verify(&chunk.header, &targets, share.get_key_set(), &signer.get_public_key()).unwrap(), chunk)
    };
    let (verified, chunks): (Vec<_>, Vec<_>) = BankId::ALL.into_iter().map(compute_shares).unzip();
    for quorum in verified.array_windows::<QUORUM>() {
        assert_eq!(combine_shares(quorum.each_ref()), Some(vec![expected]));
    }
    for count in [2, 4, 5] {
        let is_correct = |subset| interpolate_shares(subset) == interpolate_shares(&chunks);
        assert!(chunks.windows(count).all(|subset| is_correct(subset) == (count == QUORUM)));
    }
    chunks
}

#[test]
fn combines_five_shares_of_each_month_before_and_after_a_resharing_and_a_replacement() {
    let (mut bank, months) = (create_bank(3), [0, 1, 2].map(Month));
    let schedule = get_month_keys(&bank).schedule.clone();
    let (secret, mut keys) = (EscrowRandomness::generate(&mut rand::rng()), BankId::ALL.map(derive_decryption_key));
    let founding_chunks = months.map(|month| decrypt_point(&bank, month, &secret, &keys));

    bank.assert_accepted(&bank.create_resolution(ResolutionAction::Reshare));
    complete_resharing(&mut bank, &BankId::ALL[2..]);
    let reshared_chunks = months.map(|month| decrypt_point(&bank, month, &secret, &keys));

    let committee = bank.get_state().get_committee(&bank.genesis);
    let replacement = create_replacement(committee, BANK_7, list_successor_keys(BANK_7));
    bank.assert_accepted(&Operation::Resolution(add_approvals(replacement)));
    complete_resharing(&mut bank, &BankId::ALL[..QUORUM]);
    bank = bank.restart_copy();
    keys[BANK_7.to_index()] = derive_successor_decryption_key(BANK_7);
    let successor_chunks = months.map(|month| decrypt_point(&bank, month, &secret, &keys));

    assert_eq!(get_month_keys(&bank).schedule, schedule);
    for (new_chunks, old_chunks) in
        successor_chunks.iter().zip(&reshared_chunks).chain(reshared_chunks.iter().zip(&founding_chunks))
    {
        assert_eq!(interpolate_shares(new_chunks), interpolate_shares(old_chunks));
        let mixed_chunks = [&new_chunks[2..6], &old_chunks[6..]].concat();
        assert_ne!(interpolate_shares(&mixed_chunks), interpolate_shares(new_chunks));
    }
    let mut public_keys = Vec::from_iter(schedule.get_months().iter().map(|month| encode(month.key.get_public_key())));
    public_keys.push(encode(&bank.get_state().parameters.escrow_key.unwrap()));
    assert_eq!(std::collections::BTreeSet::from_iter(public_keys).len(), 4);
}

#[test]
fn generates_the_current_month_at_once_and_one_more_each_hour_up_to_a_year_ahead() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::LATEST);
    advance_to(&mut bank, compute_month_start_ms(Month(684)));
    for number in 684..=684 + MONTHS_AHEAD {
        assert_eq!(find_open_month(&bank), Some(Month(number)));
        deal_month(&mut bank, &BankId::ALL[..QUORUM]);
        bank.commit_block(MONTH_GENERATION_INTERVAL_MS - 1, Vec::new());
        assert_eq!(find_open_month(&bank), None);
        bank.commit_block(1, Vec::new());
    }
    advance_to(&mut bank, compute_month_start_ms(Month(685)) - 1);
    assert_eq!(
        (find_open_month(&bank), find_anchor_month(&bank, compute_month_start_ms(Month(685)) - 1)),
        (None, Some(Month(684)))
    );
    bank.commit_block(1, Vec::new());
    let time_ms = bank.get_state().checkpoint.anchor.time_ms;
    assert_eq!((find_open_month(&bank), find_anchor_month(&bank, time_ms)), (Some(Month(697)), Some(Month(685))));
    assert_eq!(get_month_keys(&bank).schedule.count_remaining_keys(time_ms), 12);
}

#[test]
fn keeps_the_month_of_every_anchor_when_a_key_is_late() {
    let mut bank = create_bank(1);
    assert_eq!(find_anchor_month(&bank, 1_000), None);
    // Month 1 ends with four dealings, and never gets a key.
    advance_to(&mut bank, compute_month_start_ms(Month(1)));
    deal_month(&mut bank, &BankId::ALL[..4]);
    let fifth_dealing = create_month_dealing(&bank, BankId::ALL[4]);
    advance_to(&mut bank, compute_month_start_ms(Month(2)));
    bank.assert_rejected(&fifth_dealing, Rejection::UnexpectedDealing);

    let mut anchors = Vec::new();
    for (dealer, delay_ms) in BankId::ALL.into_iter().zip([100, 100, 100, 100, 1]) {
        bank.commit_block(delay_ms, vec![create_month_dealing(&bank, dealer)]);
        let anchor_time_ms = bank.get_state().checkpoint.anchor.time_ms;
        anchors.push((anchor_time_ms, find_anchor_month(&bank, anchor_time_ms)));
    }
    bank.commit_block(100, Vec::new());
    bank = bank.restart_copy();
    for (anchor_time_ms, month) in anchors {
        assert_eq!([month, find_anchor_month(&bank, anchor_time_ms)], [Some(Month(0)); 2]);
    }
    assert_eq!(find_anchor_month(&bank, bank.get_state().checkpoint.anchor.time_ms), Some(Month(2)));
    assert_eq!(get_month_keys(&bank).schedule.get_key(Month(1)), None);
}

#[test]
fn names_a_bank_that_reuses_a_dealing_and_verifies_no_more_of_it_in_that_epoch() {
    let mut bank = MemoryBank::at_genesis(RuleVersion::LATEST);
    let (ledger_id, escrow_context) = (bank.genesis.get_ledger_id(), get_open_context(bank.get_state()));
    let escrow_dealing = Dealing::generate(&escrow_context, BANK_1, None, &mut rand::rng()).unwrap().to_bytes();
    let (_, first_month_dealing) = generate_dealing(&bank, BANK_2);
    let reused = sign_month_dealing(&ledger_id, BANK_1, (KeyEpoch(0), Month(0)), escrow_dealing);
    bank.assert_rejected(&reused, Rejection::InvalidDealing);
    bank.assert_rejected(&create_month_dealing(&bank, BANK_1), Rejection::UnexpectedDealing);
    deal_month(&mut bank, &BankId::ALL[2..]);

    bank.commit_block(MONTH_GENERATION_INTERVAL_MS, Vec::new());
    let reused = sign_month_dealing(&ledger_id, BANK_2, (KeyEpoch(0), Month(1)), first_month_dealing);
    bank.assert_rejected(&reused, Rejection::InvalidDealing);
    bank = bank.restart_copy();
    let result = bank.commit_block(1, [BANK_1, BANK_2].map(|dealer| create_month_dealing(&bank, dealer)).into());
    assert_eq!(result.outcomes, [Outcome::Rejected(Rejection::UnexpectedDealing); 2]);
    assert_eq!(result.recorded_block.operations, []);
    deal_month(&mut bank, &BankId::ALL[2..]);
    assert_eq!(Vec::from_iter(bank.get_state().keys.bad_dealers.iter().map(|dealer| dealer.bank)), [BANK_1, BANK_2]);
    assert_eq!(get_month_keys(&bank).get_sharings().len(), 2);
}

#[test]
fn verifies_one_dealing_in_each_block_once_payments_are_possible() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::LATEST);
    let dealings = [BANK_1, BANK_2].map(|dealer| create_month_dealing(&bank, dealer));
    let deferred = Outcome::Rejected(Rejection::DeferredDealing);
    assert_eq!(bank.commit_block(1, dealings.to_vec()).outcomes, [to_accepted(5), deferred]);
    bank.assert_accepted(&dealings[1]);
    bank.assert_rejected(&create_month_dealing(&bank, BANK_2), Rejection::UnexpectedDealing);

    let outcomes = MemoryBank::at_genesis(RuleVersion::LATEST).commit_block(1, dealings.to_vec()).outcomes;
    assert_eq!(outcomes, [0, 1].map(to_accepted));
    MemoryBank::with_escrow_key(RuleVersion::V3).assert_rejected(&dealings[0], Rejection::InactiveRule);
}

#[test]
fn keeps_the_old_shares_until_a_resharing_has_dealt_every_key() {
    let (mut bank, dealers) = (create_bank(2), &BankId::ALL[..QUORUM]);
    bank.commit_block(MONTH_GENERATION_INTERVAL_MS, Vec::new());
    deal_month(&mut bank, &dealers[..4]);
    let (sharings, fifth_dealing) =
        (get_month_keys(&bank).get_sharings().to_vec(), create_month_dealing(&bank, BANK_7));
    bank.assert_accepted(&bank.create_resolution(ResolutionAction::Reshare));
    bank.assert_rejected(&fifth_dealing, Rejection::UnexpectedDealing);
    for remaining_count in [2, 1] {
        assert_eq!(get_month_keys(&bank).count_keys_to_reshare(&bank.get_state().keys), remaining_count);
        bank.assert_rejected(&create_escrow_dealing(&bank, BANK_1), Rejection::UnexpectedDealing);
        deal_month(&mut bank, dealers);
    }
    bank.assert_accepted(&create_escrow_dealing(&bank, BANK_1));
    assert_eq!(get_month_keys(&bank).get_sharings(), sharings);

    // A second resolution abandons the epoch, and everything that was dealt in it.
    bank.assert_accepted(&bank.create_resolution(ResolutionAction::Reshare));
    assert_eq!((get_month_keys(&bank).get_sharings(), find_open_month(&bank)), (&sharings[..], Some(Month(0))));
    complete_resharing(&mut bank, dealers);
    assert_eq!(find_open_month(&bank), Some(Month(2)));
    deal_month(&mut bank, dealers);
    for month in [0, 1, 2].map(Month) {
        let share = recover_month_share(&bank, month, BANK_7, &derive_decryption_key(BANK_7));
        assert_eq!(share.get_key_set().epoch, KeyEpoch(2));
    }
}

#[test]
#[ignore = "a measurement for journal/monthly-keys.md"]
fn measure_ten_years_of_keys() {
    let (mut bank, dealers) = (create_bank(1), &BankId::ALL[..QUORUM]);
    for number in 1..132 {
        advance_to(&mut bank, compute_month_start_ms(Month(number)));
        deal_month(&mut bank, dealers);
    }
    for _ in 0..2 {
        let (ledger_id, action) = (bank.genesis.get_ledger_id(), ResolutionAction::Reshare);
        let resolution =
            Resolution { ledger_id, approval_deadline_ms: bank.get_state().checkpoint.time_ms + 1, action };
        bank.assert_accepted(&Operation::Resolution(add_approvals(resolution)));
        let mut block_times = Vec::new();
        while find_open_month(&bank).is_some() {
            for &dealer in dealers {
                let (dealing, start) = (create_month_dealing(&bank, dealer), Instant::now());
                bank.assert_accepted(&dealing);
                block_times.push(start.elapsed());
            }
        }
        block_times.sort();
        let largest_size = encode(get_month_keys(&bank)).len();
        complete_resharing(&mut bank, dealers);
        let (bytes, start) = (encode(get_month_keys(&bank)), Instant::now());
        let month_keys: MonthKeys = decode(&bytes).unwrap();
        let (decoding_time, start) = (start.elapsed(), Instant::now());
        assert_eq!(month_keys.compute_hash(), get_month_keys(&bank).compute_hash());
        println!(
            "{} bytes, {largest_size} at the end of a resharing; decoding {decoding_time:?}, hashing {:?}, median block {:?}",
            bytes.len(),
            start.elapsed() / 2,
            block_times[block_times.len() / 2]
        );
    }
}

#[test]
fn proves_that_no_monthly_key_exists_only_before_the_first_dealing() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::V4);
    add_account_circuits(&mut bank);
    let get_months = |bank: &MemoryBank| CommittedMonths::new(get_month_keys(bank), &bank.get_state().keys);
    let is_valid = |bank: &MemoryBank, months| {
        let parameters = ProvingParameters { public: (*bank.get_state().parameters).clone(), months };
        parameters.verify(&bank.get_state().checkpoint).is_ok()
    };
    let empty = get_months(&bank);
    assert!(is_valid(&bank, Some(empty.clone())));
    generate_month_key(&mut bank);
    bank.commit_block(1_000, Vec::new());
    let months = get_months(&bank);
    assert!(matches!(months.proof, MonthsProof::Hashes { .. }) && !months.schedule.get_months().is_empty());
    assert!(is_valid(&bank, Some(months.clone())));
    let without_keys = CommittedMonths { schedule: empty.schedule.clone(), ..months };
    for forged in [None, Some(empty), Some(without_keys)] {
        assert!(!is_valid(&bank, forged));
    }
}
