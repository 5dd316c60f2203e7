//! The conditions behind the process's `/ready` endpoint.

use septet_crypto::{BankId, PublicKey, QUORUM};
use septet_ledger::{Committee, Role};
use std::{
    collections::BTreeMap,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering},
    },
};

/// Returns why the process cannot do its job, if it cannot.
type ReadinessCheck = Box<dyn Fn() -> Option<String> + Send>;

static IS_CURRENT: AtomicBool = AtomicBool::new(false);
static CHECKS: Mutex<BTreeMap<&str, ReadinessCheck>> = Mutex::new(BTreeMap::new());

/// Records whether this process has started and caught up. It is ready if, in addition, no check finds a problem.
pub fn set_ready(is_ready: bool) {
    IS_CURRENT.store(is_ready, Ordering::Relaxed);
}

/// Makes the process not ready while `find_problem` returns a description. It replaces an earlier check of `name`.
pub fn set_readiness_check(name: &'static str, find_problem: impl Fn() -> Option<String> + Send + 'static) {
    CHECKS.lock().expect("no check panics").insert(name, Box::new(find_problem));
}

/// Makes the process of `role` at `bank` not ready while too few other banks are connected to it.
///
/// Its own connections do not show that: a bank that nobody can reach still follows the ledger through them.
pub fn require_incoming_connections(
    committee: &Committee,
    bank: BankId,
    role: Role,
    is_connected: impl Fn(&PublicKey) -> bool + Send + 'static,
) {
    // Consoles call custodians and each other, and one that does can relay an order or complete a reveal.
    let (caller_role, min_count) = match role {
        Role::Validator | Role::Worker => (role, QUORUM - 1),
        Role::Custodian | Role::Console => (Role::Console, 1),
    };
    let peers = committee.get_members().iter().filter(|peer| peer.bank != bank);
    let keys: Vec<_> = peers.map(|peer| *peer.get_link_key(caller_role)).collect();
    set_readiness_check("connections", move || {
        let count = keys.iter().filter(|key| is_connected(key)).count();
        (count < min_count).then(|| {
            format!(
                "the {caller_role}s of {count} other banks are connected to it, expected at least {min_count}; \
                 they are down or run another release, or their bank.toml or a firewall does not let them reach it"
            )
        })
    });
}

/// Returns each reason why the process is not ready.
pub fn list_readiness_problems() -> Vec<String> {
    let startup_problem = (!IS_CURRENT.load(Ordering::Relaxed))
        .then(|| "it is starting, catching up, without a quorum, or has a wrong clock".to_owned());
    let checks = CHECKS.lock().expect("no check panics");
    startup_problem.into_iter().chain(checks.values().filter_map(|find_problem| find_problem())).collect()
}
