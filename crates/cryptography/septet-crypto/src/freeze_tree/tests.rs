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
        assert_eq!(FreezeTree::restore(tree.version(), tree.list_entries()).unwrap().root(), tree.root());
    }
    tree.apply(&accounts.into_iter().map(Unfreeze).collect::<Vec<_>>());
    assert_eq!(tree.root(), empty_root);
}

#[test]
fn gives_each_account_only_the_leaf_of_its_restriction() {
    let (accounts, mut tree) = (create_accounts(), FreezeTree::default());
    let empty_root = tree.root();
    for _ in 0..12 {
        let earlier_tree = tree.clone();
        let earlier_holds = Vec::from_iter(accounts.iter().map(|account| tree.find_hold(account)));
        let draw_restriction = |_| match rand::rng().random_range(0..5) {
            0 => Restriction::None,
            1 => Restriction::Frozen,
            seized => Restriction::Held(HeldAmounts { floor: Amount(9), seized: Amount(seized - 2) }),
        };
        let restrictions = Vec::from_iter(accounts.iter().copied().zip(accounts.iter().map(draw_restriction)));
        tree.apply(&Vec::from_iter(restrictions.iter().map(|&(account, new)| FreezeChange::new(account, new))));
        for (account, restriction) in restrictions {
            assert_eq!(tree.get_restriction(&account), restriction);
            let gap_root = tree.find_gap(&account).and_then(|gap| gap.compute_root());
            assert_eq!(gap_root, (restriction == Restriction::None).then_some(tree.root()));
            let hold_root = tree.find_hold(&account).and_then(|hold| hold.compute_root());
            assert_eq!(hold_root, matches!(restriction, Restriction::Held(_)).then_some(tree.root()));
        }
        let mut entries: ShardSlots = crate::decode(&crate::encode(&Vec::from_iter(tree.list_entries()))).unwrap();
        assert_eq!(FreezeTree::restore(0, entries.clone()).unwrap().root(), tree.root());
        if let Some(held) = entries.iter_mut().find_map(|entry| entry.held.as_mut()) {
            held.seized.0 += 1;
            assert_ne!(FreezeTree::restore(0, entries).unwrap().root(), tree.root());
        }
        assert_eq!(Vec::from_iter(accounts.iter().map(|account| earlier_tree.find_hold(account))), earlier_holds);
    }
    tree.apply(&accounts.into_iter().map(Unfreeze).collect::<Vec<_>>());
    assert_eq!(tree.root(), empty_root);
}

#[test]
fn treats_a_held_account_as_frozen_if_its_leaf_has_no_position() {
    let held = Some(HeldAmounts { floor: Amount(1), seized: Amount::ZERO });
    let [first, second, free] = [2, 4, 5].map(|id| AccountId(id.into()));
    for (slots, has_leaf) in
        [([MAX_HOLD_SLOT, (1 << 19) - 1], true), ([MAX_HOLD_SLOT + 1, 1], false), ([1, 1 << 19], false)]
    {
        let entries = [
            ShardEntry { account: first, slot: slots[0] as u32, held },
            ShardEntry::for_freeze(second, slots[1] as u32),
        ];
        let tree = FreezeTree::restore(0, entries).unwrap();
        assert_eq!(tree.find_hold(&first).and_then(|hold| hold.compute_root()), has_leaf.then_some(tree.root()));
        assert_eq!(tree.find_gap(&free).unwrap().compute_root(), Some(tree.root()));
    }
}

#[test]
fn lists_a_long_run_of_changes_in_pages() {
    let changes = Vec::from_iter((0..20_000).map(|id| Unfreeze(AccountId(id.into()))));
    let mut tree = FreezeTree::default();
    changes.chunks(7_001).for_each(|changes| tree.apply(changes));
    assert_eq!(tree.get_update(5).changes, None);
    let mut listed = Vec::new();
    while let Some(page) = tree.list_changes(5 + listed.len() as u64).filter(|page| !page.is_empty()) {
        listed.extend(page);
    }
    assert_eq!(listed, changes[5..]);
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
fn fills_the_lowest_free_slots_of_a_restored_shard() {
    let accounts = [1, 2, 3, 4, 5, 6, 7].map(|id| AccountId(id.into()));
    let entries = [(accounts[0], 5), (accounts[1], 3)].map(|(account, slot)| ShardEntry::for_freeze(account, slot));
    let mut shard = FreezeShard::restore(0, &entries).unwrap();
    shard.apply(&[Unfreeze(accounts[1])]);
    shard.apply(&accounts.map(Freeze));
    assert_eq!(accounts.map(|account| shard.get_slot(&account).unwrap()), [5, 1, 2, 3, 4, 6, 7]);
}

#[test]
fn rejects_invalid_slots() {
    let [first, second] = [1, 2].map(|id| AccountId(id.into()));
    let to_entry = |(account, slot)| ShardEntry::for_freeze(account, slot);
    assert!(FreezeShard::restore(0, &[(first, 1), (second, 3)].map(to_entry)).is_ok());
    assert!(FreezeShard::restore(1, &[(first, 1)].map(to_entry)).is_err());
    for slots in [
        [(first, 1), (second, 1)],
        [(first, 1), (first, 2)],
        [(first, 0), (second, 1)],
        [(first, 1), (second, u32::MAX)],
    ] {
        assert!(FreezeShard::restore(0, &slots.map(to_entry)).is_err());
    }
}
