//! Generation and resharing of the monthly keys over the ledger.

use crate::network::*;
use septet_config::{SecretName, SecretStore};
use septet_crypto::{BankId, KeyEpoch, Month};
use septet_escrow::{DecryptionKey, KeyShare};
use septet_ledger::{execution::MONTH_GENERATION_INTERVAL_MS, view::*, *};

fn count_months(network: &Network) -> usize {
    network.ledger.get_state().extension.month_keys.get_sharings().len()
}

/// Returns the epoch of the share of `month` that `key` decrypts for `bank`, if it decrypts one.
fn find_share_epoch(network: &Network, month: Month, bank: BankId, key: &DecryptionKey) -> Option<KeyEpoch> {
    let state = network.ledger.get_state();
    let sharing = state.extension.month_keys.find_sharing(&state.keys, month).unwrap();
    let query = GetEntries { sequences: sharing.dealing_sequences, certified_checkpoint: None };
    let dealings =
        network.ledger.run_query(query).entries.into_iter().filter_map(|entry| entry.operation.into_dealing());
    let share = KeyShare::recover(&sharing.context, &Vec::from_iter(dealings), bank, key).ok()?;
    assert_eq!(share.get_key_set().public_key, *state.extension.month_keys.schedule.get_key(month)?.get_public_key());
    Some(share.get_key_set().epoch)
}

#[test]
fn generates_the_first_month_before_the_escrow_key_and_the_next_without_two_bad_dealers() {
    run_test(async |network| {
        network.restart_custodians(1..=7).await;
        network.wait_for_epoch(0).await;
        assert_eq!(count_months(network), 1);

        let dealings = [2, 5].map(|number| {
            let action = BankAction::DealMonth { epoch: KeyEpoch(0), month: Month(1), dealing: vec![1, 2, 3] };
            network.ledger.sign_action(get_bank(number), action)
        });
        network.stop_custodians([2, 5, 7]).await;
        network.ledger.execute_block_after(MONTH_GENERATION_INTERVAL_MS, Vec::new());
        dealings.into_iter().for_each(|dealing| drop(network.ledger.execute_block(vec![dealing])));
        network.restart_custodians([2, 5, 7]).await;
        wait_until(|| count_months(network) == 2).await;
        let bad_dealers = network.ledger.get_state().keys.bad_dealers.clone();
        assert_eq!(Vec::from_iter(bad_dealers.iter().map(|dealer| dealer.bank.get())), [2, 5]);

        let mut certified = network.ledger.run_query(GetMonthSchedule);
        assert_eq!(
            (certified.verify(network.ledger.get_committees()), certified.months.schedule.get_months().len()),
            (Ok(()), 2)
        );
        certified.months.schedule = MonthSchedule::default();
        assert_eq!(certified.verify(network.ledger.get_committees()), Err(AnswerError::NotCommitted("monthly keys")));
        let forged = CertifiedMonthKeys { month_keys: MonthKeys::default(), ..network.ledger.run_query(GetMonthKeys) };
        assert_eq!(forged.verify(network.ledger.get_committees()), Err(AnswerError::NotCommitted("monthly keys")));
    });
}

#[test]
fn keeps_a_replaced_decryption_key_until_every_month_is_reshared() {
    run_test(async |network| {
        network.restart_custodians(1..=5).await;
        network.wait_for_epoch(0).await;
        network.ledger.execute_block_after(MONTH_GENERATION_INTERVAL_MS, Vec::new());
        wait_until(|| count_months(network) == 2).await;

        let (bank, secrets) = (get_bank(3), &network.ledger.banks[2].secrets);
        let old_key = secrets.list_decryption_keys().unwrap().remove(0).key;
        let seed = SecretStore::generate_owned_seed(SecretName::Decryption, Some(bank), &mut rand::rng());
        let new_key = secrets.add_decryption_key(&seed).unwrap().key;
        let encryption_key = new_key.get_encryption_key();
        let digest =
            Resolution::compute_owner_digest(&network.ledger.genesis.get_ledger_id(), u64::MAX, bank, &encryption_key);
        let owner_signature = secrets.read_signing_key(Role::Custodian).unwrap().sign(&digest);
        network.ledger.commit_resolution(ResolutionAction::ReplaceEncryptionKey {
            bank,
            encryption_key,
            owner_signature,
        });

        // Only five custodians run, so the resharing needs bank 3 to read each old share after each of its restarts.
        *network.faults.held_operations.lock() = Some(Vec::new());
        network.ledger.commit_resolution(ResolutionAction::Reshare);
        for number in 0..2 {
            let list_dealings = || {
                let is_of_month = |operation: &&Operation| matches!(operation, Operation::Bank(SignedAction { action: BankAction::DealMonth { epoch: KeyEpoch(1), month, .. }, .. }) if month.0 == number);
                let held = network.faults.held_operations.lock();
                let by_bank = held.iter().flatten().filter(is_of_month).filter_map(|operation| match operation {
                    Operation::Bank(action) => Some((action.bank, operation.clone())),
                    _ => None,
                });
                std::collections::BTreeMap::from_iter(by_bank)
            };
            wait_until(|| list_dealings().len() == 5).await;
            assert_eq!(find_share_epoch(network, Month(0), bank, &old_key), Some(KeyEpoch(0)));
            network.stop_custodians([3]).await;
            list_dealings().into_values().for_each(|dealing| drop(network.ledger.commit_operations(&[dealing])));
            network.restart_custodians([3]).await;
        }
        *network.faults.held_operations.lock() = None;
        wait_until(|| secrets.list_decryption_keys().is_ok_and(|files| files.len() == 1)).await;
        for month in [0, 1].map(Month) {
            assert_eq!(
                [&old_key, &new_key].map(|key| find_share_epoch(network, month, bank, key)),
                [None, Some(KeyEpoch(1))]
            );
        }
    });
}
