//! Loopback ports for seven banks.

use crate::services::SERVICE_PORT_COUNT;
use anyhow::{Context, Result, ensure};
use septet_config::{BankHosts, BankLayout};
use septet_crypto::{BANK_COUNT, BankId};
use std::{
    net::{Ipv4Addr, TcpListener},
    ops::Range,
    thread::available_parallelism,
};

/// Below the range from which Linux and macOS assign the ports of outgoing connections.
const RESERVABLE_PORTS: Range<u16> = 12_000..32_000;
const BLOCK_SIZE: u16 = 200;

/// Assigns consecutive loopback ports from `base_port` to seven banks with `worker_count` workers each.
pub fn create_loopback_layouts(base_port: u16, worker_count: usize) -> Result<Vec<BankLayout>> {
    let hosts = BankHosts::from_single_host(Ipv4Addr::LOCALHOST.into(), worker_count);
    let create_layout = |bank: BankId| {
        let port = usize::from(base_port) + bank.to_index() * BankLayout::count_ports(worker_count);
        BankLayout::new(bank, &hosts, port.try_into().unwrap_or(u16::MAX))
    };
    BankId::ALL.into_iter().map(create_layout).collect()
}

/// Returns the first port after those that [`create_loopback_layouts`] assigns, from which the services take theirs.
pub fn get_service_base_port(base_port: u16, worker_count: usize) -> u16 {
    (usize::from(base_port) + BANK_COUNT * BankLayout::count_ports(worker_count)).try_into().unwrap_or(u16::MAX)
}

/// Returns the first port after those of the services, from which shard machines take theirs.
pub fn get_shard_base_port(base_port: u16, worker_count: usize) -> u16 {
    get_service_base_port(base_port, worker_count).saturating_add(SERVICE_PORT_COUNT as u16)
}

/// A block of free ports. No other reservation takes the block while this one exists, even while its banks are down.
pub struct PortReservation {
    base_port: u16,
    _marker: TcpListener,
}

impl PortReservation {
    /// Reserves the first block whose ports are all free.
    pub fn acquire() -> Result<Self> {
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        let reserve_block = |marker_port: u16| {
            let (marker, base_port) = (bind(marker_port)?, marker_port + 1);
            let is_free = (base_port..marker_port + BLOCK_SIZE).all(|port| bind(port).is_some());
            is_free.then_some(Self { base_port, _marker: marker })
        };
        let reservation = RESERVABLE_PORTS.step_by(BLOCK_SIZE.into()).find_map(reserve_block);
        reservation.with_context(|| format!("no {BLOCK_SIZE} consecutive ports in {RESERVABLE_PORTS:?} are free"))
    }

    /// Returns the first usable port.
    pub fn get_base_port(&self) -> u16 {
        self.base_port
    }

    /// Assigns the block's ports to seven banks with `worker_count` workers each.
    ///
    /// The banks share the machine, so each process computes on a quarter of the cores, and on at least two.
    pub fn create_layouts(&self, worker_count: usize) -> Result<Vec<BankLayout>> {
        let port_count = BANK_COUNT * BankLayout::count_ports(worker_count) + SERVICE_PORT_COUNT;
        ensure!(port_count < BLOCK_SIZE.into(), "worker_count {worker_count} needs more ports than one block has");
        let thread_count = (available_parallelism()?.get() / 4).max(2).try_into()?;
        let mut layouts = create_loopback_layouts(self.base_port, worker_count)?;
        layouts.iter_mut().for_each(|layout| layout.config.set_thread_count(thread_count));
        Ok(layouts)
    }
}
