//! A seeded model of one account's mailboxes, in which copies of a wallet keep a [`Coverage`] as the network does.

use super::coverage::{Coverage, HostList, MailboxRecord, PageProgress, Role};
use rand::{RngExt as _, SeedableRng as _, seq::IteratorRandom as _};
use rand_chacha::ChaCha20Rng;
use septet_mailbox::{Continuity, Cursor, Inbox};
use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;

const DAY_MS: u64 = 86_400_000;
const PAGE_SIZE: usize = 3;
const OVERFLOW_MARKER: u64 = u64::MAX;

#[derive(Clone, Default)]
struct Wallet {
    coverage: Coverage,
    /// The positions of the payments that the core has.
    payments: BTreeSet<u64>,
    is_restoring: bool,
    /// The ledger's number of notes and its time in the newest checkpoint that the wallet knows.
    ledger_end: Option<(u64, u64)>,
}

#[derive(Default)]
struct Host {
    /// Distinguishes the cursors of the host's disks.
    disk_number: u8,
    /// The position of the payment in each message, including the deleted ones before `start_index`.
    messages: Vec<u64>,
    start_index: u64,
    snapshot: Option<(u64, Wallet)>,
}

impl Host {
    fn get_cursor(&self, index: u64) -> Cursor {
        if index == 0 { Cursor::default() } else { Cursor { index, hash: [self.disk_number; 16] } }
    }

    fn has_cursor(&self, cursor: Cursor) -> bool {
        (self.start_index..=self.messages.len() as u64).contains(&cursor.index)
            && self.get_cursor(cursor.index) == cursor
    }

    fn get_snapshot_version(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |(version, _)| *version)
    }
}

struct World {
    rng: ChaCha20Rng,
    note_count: u64,
    time_ms: u64,
    /// The directory's version and time.
    directory: (u32, u64),
    /// The listed hosts. The first two have the account's mailbox.
    hosts: BTreeMap<String, Host>,
    payments: Vec<u64>,
    wallets: Vec<Wallet>,
}

impl World {
    fn new(seed: u64) -> Self {
        let (rng, hosts, wallets) = (ChaCha20Rng::seed_from_u64(seed), BTreeMap::new(), vec![Wallet::default()]);
        Self { rng, note_count: 1, time_ms: 0, directory: (0, 0), hosts, payments: Vec::new(), wallets }
    }

    /// Lets four days and a million notes pass.
    fn advance_ledger(&mut self) {
        (self.note_count, self.time_ms) = (self.note_count + 1_000_000, self.time_ms + 4 * DAY_MS);
    }

    fn replace_hosts(&mut self, removed_names: &[&str], added_names: &[&str]) {
        self.advance_ledger();
        self.hosts.retain(|name, _| !removed_names.contains(&name.as_str()));
        self.hosts.extend(added_names.iter().map(|name| (name.to_string(), Host::default())));
        self.change_directory();
    }

    fn restore_wallet(&mut self, allows_gap: bool) {
        self.wallets.push(Wallet { is_restoring: true, ..Wallet::default() });
        self.sync_wallet(self.wallets.len() - 1, &[], false, allows_gap);
    }

    fn add_host(&mut self) {
        self.hosts.insert(format!("{:08x}", self.rng.random::<u32>()), Host::default());
    }

    fn change_directory(&mut self) {
        self.directory = (self.directory.0 + 1, self.time_ms);
    }

    fn make_payment(&mut self) {
        self.payments.push(self.note_count);
        self.hosts.values_mut().take(2).for_each(|host| host.messages.push(self.note_count));
    }

    fn update_hosts(&self, wallet: &mut Wallet) {
        let listed_hosts = Vec::from_iter(self.hosts.keys().map(String::as_str));
        let (version, time_ms) = self.directory;
        let hosts = HostList { version, time_ms, current_hosts: listed_hosts[..2].to_vec(), listed_hosts };
        wallet.coverage.apply_update(|coverage| coverage.update_hosts(&hosts, wallet.ledger_end));
    }

    fn read_page(&self, name: &str, record: &MailboxRecord, payments: &mut BTreeSet<u64>) -> PageProgress {
        let host = &self.hosts[name];
        let start = if host.has_cursor(record.cursor) { record.cursor.index } else { host.start_index };
        let end = host.messages.len().min(start as usize + PAGE_SIZE);
        let messages = &host.messages[start as usize..end];
        payments.extend(messages.iter().filter(|message| **message != OVERFLOW_MARKER));
        let inbox = Inbox {
            continuity: Continuity::Continued,
            start: host.get_cursor(start),
            has_overflow: messages.contains(&OVERFLOW_MARKER),
            messages: Vec::new(),
            invalid_count: 0,
            cursor: host.get_cursor(end as u64),
            has_more: end < host.messages.len(),
            snapshot_version: host.get_snapshot_version(),
        };
        let other =
            host.snapshot.as_ref().filter(|(version, _)| *version > record.snapshot_version).map(|(_, other)| other);
        payments.extend(other.iter().flat_map(|other| &other.payments));
        PageProgress {
            host: name.to_owned(),
            cursors: (record.cursor, inbox.cursor),
            host_snapshot_version: inbox.snapshot_version,
            snapshot_version: record.snapshot_version.max(inbox.snapshot_version),
            snapshot: other.map(|other| other.coverage.clone()),
            has_loss: inbox.has_overflow
                || !record.is_continued(&inbox, other.map(|other| &other.coverage.mailboxes[name])),
            has_overflow: inbox.has_overflow,
            has_more: inbox.has_more,
            is_truncated: false,
            ledger_end: (self.note_count, self.time_ms),
        }
    }

    fn read_mail(&self, wallet: &mut Wallet, failed_hosts: &[String]) {
        // A listener can learn a directory before its next checkpoint.
        self.update_hosts(wallet);
        wallet.ledger_end = Some((self.note_count, self.time_ms));
        loop {
            self.update_hosts(wallet);
            let records = wallet.coverage.list_open_mailboxes().filter(|(name, _)| !failed_hosts.contains(name));
            let mut pages =
                Vec::from_iter(records.map(|(name, record)| self.read_page(name, record, &mut wallet.payments)));
            if self.note_count.is_multiple_of(2) {
                pages.reverse();
            }
            wallet.coverage.apply_update(|coverage| coverage.apply_pages(&pages, failed_hosts));
            self.update_hosts(wallet);
            if pages.iter().all(|page| !page.has_more) {
                break;
            }
        }
        if std::mem::take(&mut wallet.is_restoring) && !wallet.coverage.has_merged_snapshot {
            wallet.coverage.apply_update(|coverage| coverage.snapshot_gap = (0..self.note_count).into());
        }
    }

    fn store_snapshot(&mut self, wallet: &mut Wallet, has_changed: bool) {
        self.update_hosts(wallet);
        wallet.coverage.mailboxes.values_mut().filter(|_| has_changed).for_each(|record| record.stored_cursor = None);
        let snapshot = Wallet { coverage: wallet.coverage.to_snapshot(), ..wallet.clone() };
        for (name, record) in &mut wallet.coverage.mailboxes {
            let version = record.get_next_version(self.time_ms);
            if let Some(host) = self.hosts.get_mut(name).filter(|_| record.needs_snapshot() && record.has_answered())
                && version > host.get_snapshot_version()
            {
                host.snapshot = Some((version, snapshot.clone()));
                host.start_index = if host.has_cursor(record.cursor) { record.cursor.index } else { host.start_index };
                record.record_upload(version, record.cursor);
            }
        }
    }

    /// Syncs one copy, and checks that it has each payment or reports it. Without `allows_gap`, it must report no gap.
    fn sync_wallet(&mut self, index: usize, failed_hosts: &[String], stores_snapshot: bool, allows_gap: bool) {
        let mut wallet = self.wallets[index].clone();
        self.read_mail(&mut wallet, failed_hosts);
        let (gaps, has_unread_mailbox) =
            (wallet.coverage.list_gaps(), wallet.coverage.mailboxes.values().any(MailboxRecord::is_unread));
        for position in self.payments.iter().filter(|position| !wallet.payments.contains(position)) {
            let is_reported = has_unread_mailbox || gaps.list_ranges().any(|range| range.contains(position));
            assert!(is_reported, "payment {position} is missing: {:#?}", wallet.coverage);
        }
        assert!(allows_gap || has_unread_mailbox || gaps.is_empty(), "a gap is false: {:#?}", wallet.coverage);
        for range in gaps.list_ranges().filter(|_| allows_gap && self.rng.random_ratio(1, 4)) {
            wallet.payments.extend(self.payments.iter().filter(|position| range.contains(position)));
            wallet.coverage.apply_update(|coverage| coverage.apply_scan(&range));
        }
        let has_changed = wallet.payments != self.wallets[index].payments;
        if stores_snapshot {
            self.store_snapshot(&mut wallet, has_changed);
        } else {
            wallet
                .coverage
                .mailboxes
                .values_mut()
                .filter(|_| has_changed)
                .for_each(|record| record.stored_cursor = None);
        }
        self.wallets[index] = wallet;
    }
}

/// With `has_fixed_hosts`, the directory never changes. With `has_many_losses`, hosts lose their data or are removed at any
/// time, and otherwise one host once.
fn run_model(seed: u64, has_fixed_hosts: bool, has_many_losses: bool, trace: &mut String) {
    let mut world = World::new(seed);
    (0..2).for_each(|_| world.add_host());
    world.sync_wallet(0, &[], true, false);
    let mut loss_count = 0;
    for _ in 0..80 {
        world.note_count += 1 << world.rng.random_range(0..32);
        world.time_ms += DAY_MS / 24;
        let index = world.rng.random_range(..world.wallets.len());
        let name = world.hosts.keys().choose(&mut world.rng).unwrap().clone();
        let action = world.rng.random_range(0..16);
        *trace += &format!("action {action}, copy {index}, host {name}, position {}\n", world.note_count);
        // A copy that has never read a mailbox can learn of its loss only from the snapshot at another host.
        let snapshot_count = world.hosts.values().filter(|host| host.snapshot.is_some()).count();
        let is_detectable = world.hosts[&name].snapshot.is_some() && snapshot_count > 1;
        let allows_loss = has_fixed_hosts || if has_many_losses { is_detectable } else { loss_count == 0 };
        match action {
            0..4 => world.make_payment(),
            4..7 => world.sync_wallet(index, &[], true, loss_count > 1),
            // A failing host could not learn of the first snapshot at another.
            7 => world.sync_wallet(index, &[name], has_fixed_hosts || !has_many_losses, loss_count > 1),
            8 => world.sync_wallet(index, &[], false, loss_count > 1),
            9 => world.time_ms += DAY_MS << world.rng.random_range(0..10),
            10 => world.wallets.push(world.wallets[index].clone()),
            11 => world.wallets.push(Wallet { is_restoring: true, ..Wallet::default() }),
            12 if allows_loss => {
                loss_count += 1;
                world.hosts.insert(name, Host { disk_number: loss_count, ..Host::default() });
            }
            // Hosts of version 0.4.0 let messages expire.
            13 if has_fixed_hosts => {
                loss_count += 1;
                world.hosts.entry(name).and_modify(|host| host.start_index = host.messages.len() as u64);
            }
            13 => {
                (0..world.rng.random_range(0..4)).for_each(|_| world.add_host());
                world.change_directory();
            }
            14 if !has_fixed_hosts && world.hosts.len() > 2 && allows_loss => {
                loss_count += 1;
                world.hosts.remove(&name);
                world.change_directory();
            }
            // A former host is removed after one sync has taken its messages.
            15 if !has_fixed_hosts && world.hosts.keys().skip(2).any(|other| *other == name) => {
                world.sync_wallet(index, &[], true, loss_count > 1);
                assert!(
                    world.wallets[index]
                        .coverage
                        .mailboxes
                        .get(&name)
                        .is_none_or(|record| record.role != Role::Current)
                );
                world.hosts.remove(&name);
                world.change_directory();
            }
            _ => {}
        }
        world.note_count += 1;
    }
}

fn run_seeds(has_fixed_hosts: bool, has_many_losses: bool) {
    for seed in 0..2_000 {
        let mut trace = String::new();
        let result = std::panic::catch_unwind(AssertUnwindSafe(|| {
            run_model(seed, has_fixed_hosts, has_many_losses, &mut trace)
        }));
        assert!(result.is_ok(), "seed {seed}:\n{trace}");
    }
}

#[test]
fn finds_every_payment_without_a_gap_through_changes_of_the_directory() {
    run_seeds(false, false);
}

#[test]
fn reports_every_payment_that_both_hosts_have_lost() {
    run_seeds(true, true);
}

#[test]
fn reports_every_payment_that_is_lost_after_changes_of_the_directory() {
    run_seeds(false, true);
}

/// Returns a world in which the mailbox has moved from the hosts `e` and `f` to `c` and `d`. Only copy 0 has synced since.
fn create_world_with_moved_mailbox() -> World {
    let mut world = World::new(0);
    world.replace_hosts(&[], &["e", "f"]);
    world.sync_wallet(0, &[], true, false);
    world.wallets.push(world.wallets[0].clone());
    world.replace_hosts(&[], &["c", "d"]);
    world.sync_wallet(0, &[], true, false);
    world
}

#[test]
fn reports_the_loss_of_both_new_hosts_after_a_restore_from_the_former_ones() {
    let mut world = create_world_with_moved_mailbox();
    world.make_payment();
    world.advance_ledger();
    world.hosts.extend(["c", "d"].map(|name| (name.to_owned(), Host { disk_number: 1, ..Host::default() })));
    world.restore_wallet(true);
}

#[test]
fn reports_the_removal_of_hosts_that_a_late_snapshot_names() {
    let mut world = create_world_with_moved_mailbox();
    world.make_payment();
    world.replace_hosts(&["c", "d"], &["g"]);
    world.sync_wallet(1, &["e".to_owned(), "f".to_owned()], false, true);
    world.advance_ledger();
    world.sync_wallet(1, &[], false, true);
}

#[test]
fn reports_no_gap_for_finished_hosts_that_an_old_snapshot_names() {
    let mut world = create_world_with_moved_mailbox();
    world.advance_ledger();
    world.sync_wallet(0, &[], true, false);
    world.replace_hosts(&[], &["a", "b"]);
    world.sync_wallet(0, &[], true, false);
    world.replace_hosts(&["c", "d"], &[]);
    world.make_payment();
    world.sync_wallet(0, &[], true, false);
    (0..2).for_each(|_| world.replace_hosts(&[], &[]));
    for _ in 0..2 {
        world.note_count += 1;
        world.restore_wallet(false);
    }
    world.sync_wallet(0, &[], true, false);
}

#[test]
fn reports_the_payments_that_full_mailboxes_refuse_until_their_acknowledgement() {
    let mut world = create_world_with_moved_mailbox();
    world.hosts.values_mut().take(2).for_each(|host| host.messages.push(OVERFLOW_MARKER));
    world.sync_wallet(0, &[], false, true);
    world.payments.push(world.note_count);
    world.advance_ledger();
    world.sync_wallet(0, &[], true, true);
    world.wallets[0].payments.extend(&world.payments);
    world.wallets[0].coverage.apply_update(|coverage| coverage.apply_scan(&(0..world.note_count)));
    world.advance_ledger();
    world.sync_wallet(0, &[], true, false);
}

#[test]
fn reports_a_gap_for_removed_hosts_only_if_the_account_is_older() {
    for is_older in [false, true] {
        let (mut world, mut wallet) = (World::new(0), Wallet::default());
        world.replace_hosts(&[], &["e", "f"]);
        world.update_hosts(&mut wallet);
        if is_older {
            world.make_payment();
        }
        world.replace_hosts(&["e", "f"], &["c", "d"]);
        wallet.coverage.creation_time_ms = if is_older { world.time_ms - 1 } else { world.time_ms + 1 };
        world.wallets = vec![wallet];
        world.sync_wallet(0, &[], true, is_older);
    }
}
