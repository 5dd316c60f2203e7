//! Lets generators on several machines share one workload.
//!
//! The generator that was started with `run` leads: it sends each follower its assignment, starts all of them together,
//! and receives their histories. The connection is not authenticated, and is meant for a private test network.

use crate::{
    history::History,
    load::{Assignment, Generator, Load},
    progress::start_progress,
    resources::{GENERATOR_ROLE, ResourceMonitor, RoleUsage},
    retry::retry_until,
    wallets::WalletRecorder,
};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::NetworkFile;
use std::{
    io::{BufReader, BufWriter, Write},
    net::{TcpListener, TcpStream},
    sync::Arc,
    time::Duration,
};
use tokio::{task::spawn_blocking, time::Instant};

const PROTOCOL_VERSION: u8 = 3;
const BUFFER_SIZE: usize = 256 << 10;
const JOIN_TIMEOUT: Duration = Duration::from_secs(600);

/// A blocking connection on which the two sides take turns, so that a read never consumes part of the next message.
struct Channel(TcpStream);

impl Channel {
    fn new(stream: tokio::net::TcpStream) -> Result<Self> {
        let stream = stream.into_std()?;
        stream.set_nonblocking(false)?;
        stream.set_nodelay(true)?;
        Ok(Self(stream))
    }

    fn send(&self, message: &impl BorshSerialize) -> Result<()> {
        let mut writer = BufWriter::with_capacity(BUFFER_SIZE, &self.0);
        (PROTOCOL_VERSION, message)
            .serialize(&mut writer)
            .and_then(|()| writer.flush())
            .context("cannot send to another generator")
    }

    fn receive<T: BorshDeserialize>(&self) -> Result<T> {
        let mut reader = BufReader::with_capacity(BUFFER_SIZE, &self.0);
        let version = u8::deserialize_reader(&mut reader).context("another generator closed its connection")?;
        ensure!(version == PROTOCOL_VERSION, "generator protocol version is {version}, expected {PROTOCOL_VERSION}");
        T::deserialize_reader(&mut reader).context("invalid message from another generator")
    }
}

/// The leader's connections.
pub(super) struct Followers(Vec<Channel>);

impl Followers {
    /// Waits for the other generators of the `leader` assignment, and sends each its own.
    pub async fn accept(listener: Option<TcpListener>, network: &NetworkFile, leader: &Assignment) -> Result<Self> {
        let Some(listener) = listener else { return Ok(Self(Vec::new())) };
        listener.set_nonblocking(true)?;
        let (listener, mut channels) = (tokio::net::TcpListener::from_std(listener)?, Vec::new());
        let progress = start_progress("Waiting for generators", Some(leader.generator_count as u64 - 1));
        for generator_index in progress.wrap_iter(1..leader.generator_count) {
            let channel = Channel::new(listener.accept().await?.0)?;
            channel.send(&serde_json::to_string(&(network, Assignment { generator_index, ..leader.clone() }))?)?;
            channels.push(channel);
        }
        Ok(Self(channels))
    }

    pub fn wait_until_ready(&self) -> Result<()> {
        self.0.iter().try_for_each(Channel::receive)
    }

    pub fn send_start(&self) -> Result<()> {
        self.0.iter().try_for_each(|channel| channel.send(&()))
    }

    pub fn receive_results(&self) -> Result<Vec<(History, RoleUsage)>> {
        std::thread::scope(|scope| {
            let downloads: Vec<_> = self.0.iter().map(|channel| scope.spawn(|| channel.receive())).collect();
            downloads.into_iter().map(|download| download.join().expect("decoding does not panic")).collect()
        })
    }
}

/// Generates the share of the load that the leader at `address` assigns, and sends it the history.
pub async fn join_run(address: &str) -> Result<()> {
    let connect = async || Channel::new(tokio::net::TcpStream::connect(address).await?);
    let channel = retry_until(Instant::now() + JOIN_TIMEOUT, connect).await;
    let channel = Arc::new(channel.with_context(|| format!("cannot connect to {address}"))?);
    let text: String = spawn_blocking({
        let channel = channel.clone();
        move || channel.receive()
    })
    .await??;
    let (network, assignment) = serde_json::from_str(&text)?;
    let generator = Generator::connect(&network, assignment).await?;
    let recorder = WalletRecorder::new(generator.clone());
    let load = Load::prepare(&generator, &recorder).await?;
    channel.send(&())?;
    spawn_blocking({
        let channel = channel.clone();
        move || channel.receive::<()>()
    })
    .await??;

    let _progress = start_progress("Running the workload", None);
    let start_us = generator.client.clock.read_us();
    let (status_queries, resources) = ResourceMonitor::measure(generator.send_load(&load, start_us), Vec::new).await;
    let wallet_failures = Vec::from_iter(load.record_final_states().await.err().map(|error| format!("{error:#}")));
    let history = History { start_us, status_queries: status_queries?, wallet_failures, ..History::default() };
    let history = generator.complete_history(history, &recorder);
    spawn_blocking(move || channel.send(&(history, &resources[GENERATOR_ROLE]))).await?
}
