use super::FreezeChange::{Freeze, Unfreeze};
use super::*;
use crate::Scalar;
use ff::Field;
use rand::RngExt;
use std::collections::BTreeSet;

/// Returns adjacent ids around both ends of the field and around a shard boundary, and some random ids.
fn create_accounts() -> Vec<AccountId> {
    let shard_boundary = Scalar::ONE.shl(FREEZE_SHARD_BITS);
    let adjacent = (0..8).map(|offset| Scalar::from(offset) - Scalar::from(4)).flat_map(|id| [id, id + shard_boundary]);
    adjacent.chain((0..4).map(|_| Scalar::random(&mut rand::rng()))).map(AccountId::from).collect()
}

#[test]
fn covers_the_field_with_shards() {
    assert_eq!(get_freeze_shard_index(&(-Scalar::ONE).into()), FREEZE_SHARD_COUNT - 1);
}

#[test]
fn finds_a_gap_for_exactly_the_unfrozen_accounts() {
    let accounts = create_accounts();
    let mut tree = FreezeTree::default();
    let empty_root = tree.root();
    for _ in 0..8 {
        let frozen: BTreeSet<_> = accounts.iter().filter(|_| rand::rng().random()).collect();
        let to_change = |account| if frozen.contains(account) { Freeze(*account) } else { Unfreeze(*account) };
        tree.apply(&accounts.iter().map(to_change).collect::<Vec<_>>());
        assert_eq!(tree.account_count(), frozen.len() as u64);
        for account in &accounts {
            let gap = tree.find_gap(account);
            assert_eq!(gap.is_none(), frozen.contains(account));
            let Some(gap) = gap else { continue };
            let range = gap.bounds[0]..=gap.bounds[1];
            assert_eq!(gap.compute_root(), Some(tree.root()));
            assert!(range.contains(&account.0));
            assert!(!frozen.iter().any(|account| range.contains(&account.0)));
        }
        let slots = frozen.iter().map(|&account| (*account, tree.get_slot(account).unwrap()));
        assert_eq!(FreezeTree::restore(tree.version(), slots).unwrap().root(), tree.root());
    }
    tree.apply(&accounts.into_iter().map(Unfreeze).collect::<Vec<_>>());
    assert_eq!(tree.root(), empty_root);
}

#[test]
fn follows_a_shard_from_an_excerpt_and_updates() {
    let account = |id: u64| AccountId(id.into());
    let mut tree = FreezeTree::default();
    tree.apply(&[10, 30, 20, 40].map(account).map(Freeze));
    tree.apply(&[30, 40].map(account).map(Unfreeze));
    let excerpt = tree.get_excerpt(0, 2);
    let mut shard = FreezeShard::restore(0, &excerpt.shards[0]).unwrap();

    tree.apply(&[Freeze(account(5)), Freeze((-Scalar::ONE).into()), Freeze(account(6)), Unfreeze(account(10))]);
    let update = tree.get_update(excerpt.summary.version);
    shard.apply(&update.changes.unwrap());
    assert_eq!(shard.find_gap(&account(10), &update.summary).unwrap().compute_root(), Some(tree.root()));
    assert_eq!(tree.get_update(tree.version() + 1).changes, None);
    assert_eq!(FreezeTree::restore(3, []).unwrap().get_update(2).changes, None);
}

#[test]
fn rejects_invalid_slots() {
    let [first, second] = [1, 2].map(|id| AccountId(id.into()));
    assert!(FreezeShard::restore(0, &[(first, 1), (second, 3)]).is_ok());
    assert!(FreezeShard::restore(1, &[(first, 1)]).is_err());
    for slots in [
        [(first, 1), (second, 1)],
        [(first, 1), (first, 2)],
        [(first, 0), (second, 1)],
        [(first, 1), (second, u32::MAX)],
    ] {
        assert!(FreezeShard::restore(0, &slots).is_err());
    }
}
