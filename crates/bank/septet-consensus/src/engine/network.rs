//! Carries the engine's channels over the validators' links.

use std::{
    num::NonZeroUsize,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{BlockedSubscription, Blocker, CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::IoBufs;
use commonware_utils::channel::ring;
use futures::{StreamExt as _, channel::mpsc, stream::SelectAll};
use septet_crypto::{BANK_COUNT, BankId};
use septet_link::Environment;
use septet_messages::validator::{EngineChannel, PeerMessage};

use super::{Adapter, Voters};
use crate::{Application, log::Effect};

/// Messages of one bank on one channel beyond this number are dropped.
const QUEUE_CAPACITY: NonZeroUsize = NonZeroUsize::new(128).unwrap();
/// The engine's largest message is one certificate.
const MAX_MESSAGE_SIZE: usize = 4_096;
/// Time for which the engine receives nothing from a bank that sent an invalid or conflicting message.
const BLOCK_DURATION: Duration = Duration::from_secs(5);
/// The engine answers every request for a certificate, so it gets at most this many resolver messages from one bank
/// per [`RESOLVER_INTERVAL`].
const MAX_RESOLVER_MESSAGE_COUNT: usize = 100;
/// The same for certificates, which the engine reads before any vote. An honest bank sends about 20.
const MAX_CERTIFICATE_COUNT: usize = 500;
const RESOLVER_INTERVAL: Duration = Duration::from_millis(100);

/// The incoming queues of the running engine. Each bank has its own, so a flood displaces no other bank's message.
#[derive(Default)]
pub struct Inbox {
    queues: [Vec<(PublicKey, mpsc::Sender<Message<PublicKey>>)>; 3],
    blocked_at: [Option<SystemTime>; BANK_COUNT],
    /// For each channel, the start of each bank's current interval, and the number of its messages since then.
    usage: [[Option<(SystemTime, usize)>; BANK_COUNT]; 3],
}

impl Inbox {
    pub fn deliver_message(&mut self, now: SystemTime, bank: BankId, channel: EngineChannel, bytes: Bytes) {
        let max_message_count = match channel {
            EngineChannel::Votes => usize::MAX,
            EngineChannel::Certificates => MAX_CERTIFICATE_COUNT,
            EngineChannel::Resolver => MAX_RESOLVER_MESSAGE_COUNT,
        };
        if self.count_message(now, bank, channel) > max_message_count {
            return;
        }
        let blocked_for = self.blocked_at[bank.to_index()].and_then(|start| now.duration_since(start).ok());
        if let Some((key, queue)) = self.queues[channel as usize].get_mut(bank.to_index())
            && blocked_for.is_none_or(|duration| duration >= BLOCK_DURATION)
            && bytes.len() <= MAX_MESSAGE_SIZE
        {
            _ = queue.try_send((key.clone(), bytes.into()));
        }
    }

    /// Returns the number of messages from `bank` on `channel` in the current interval, including this one.
    fn count_message(&mut self, now: SystemTime, bank: BankId, channel: EngineChannel) -> usize {
        let usage = &mut self.usage[channel as usize][bank.to_index()];
        usage.take_if(|(start, _)| !now.duration_since(*start).is_ok_and(|elapsed| elapsed < RESOLVER_INTERVAL));
        let (_, message_count) = usage.get_or_insert((now, 0));
        *message_count += 1;
        *message_count
    }

    /// Replaces the queues of `channel`.
    pub(super) fn open_channel(&mut self, voters: &Voters, channel: EngineChannel) -> ChannelReceiver {
        let (senders, receivers): (Vec<_>, _) =
            BankId::ALL.map(|_| mpsc::channel(QUEUE_CAPACITY.get())).into_iter().unzip();
        self.queues[channel as usize] = voters.keys.iter().cloned().zip(senders).collect();
        ChannelReceiver(receivers)
    }
}

#[derive(Debug)]
pub(super) struct ChannelReceiver(SelectAll<mpsc::Receiver<Message<PublicKey>>>);

impl Receiver for ChannelReceiver {
    type Error = std::convert::Infallible;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, Self::Error> {
        match self.0.next().await {
            Some(message) => Ok(message),
            // Another engine has replaced this one, whose tasks are about to be aborted.
            None => std::future::pending().await,
        }
    }

    /// The resolver sizes its mailbox by this, and drops the requests that exceed it.
    fn capacity(&self) -> NonZeroUsize {
        QUEUE_CAPACITY.saturating_mul(const { NonZeroUsize::new(BANK_COUNT).unwrap() })
    }
}

/// Queues the engine's messages behind the log, and logs its votes.
pub(super) struct ChannelSender<E: Environment, A> {
    adapter: Adapter<E, A>,
    channel: EngineChannel,
    recipients: Recipients<PublicKey>,
}

impl<E: Environment, A: Application> ChannelSender<E, A> {
    pub fn new(adapter: Adapter<E, A>, channel: EngineChannel) -> Self {
        Self { adapter, channel, recipients: Recipients::All }
    }
}

impl<E: Environment, A: Application> Clone for ChannelSender<E, A> {
    fn clone(&self) -> Self {
        Self { adapter: self.adapter.clone(), channel: self.channel, recipients: self.recipients.clone() }
    }
}

impl<E: Environment, A: Application> LimitedSender for ChannelSender<E, A> {
    type PublicKey = PublicKey;
    type Checked<'a> = Self;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Self, SystemTime> {
        Ok(Self { recipients, ..self.clone() })
    }
}

impl<E: Environment, A: Application> CheckedSender for ChannelSender<E, A> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        match &self.recipients {
            Recipients::All => self.adapter.voters.keys.to_vec(),
            Recipients::Some(keys) => keys.clone(),
            Recipients::One(key) => vec![key.clone()],
        }
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let Adapter { participant, voters, is_signer } = &self.adapter;
        // Peers count a relayed certificate as activity, and would wait for an observer's turn as leader.
        if !is_signer && self.channel != EngineChannel::Resolver {
            return Unreliable::new(Feedback::Ok);
        }
        let bytes = Bytes::from(message.into().coalesce());
        let recipients = match self.recipients {
            Recipients::All => vec![None],
            _ => self.recipients().iter().filter_map(|key| voters.find_bank(key)).map(Some).collect(),
        };
        for recipient in recipients {
            let message = PeerMessage::Engine { epoch: voters.epoch, channel: self.channel, bytes: bytes.clone() };
            // Every bank forms the same certificates from the votes, unless a voter withholds its own from some.
            if self.channel == EngineChannel::Certificates && recipient.is_none() {
                participant.log.defer_broadcast(message);
                continue;
            }
            let effect = Effect::Send { recipient, message };
            if self.channel == EngineChannel::Votes {
                participant.log.append_artifact(super::artifact::decode_own_vote(&bytes), [effect]);
            } else {
                participant.log.queue_effect(effect);
            }
        }
        Unreliable::new(Feedback::Ok)
    }
}

impl<E: Environment, A: Application> Blocker for Adapter<E, A> {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        if let Some(bank) = self.voters.find_bank(&peer) {
            self.participant.inbox.lock().blocked_at[bank.to_index()] = Some(self.participant.context.current());
            self.participant
                .application
                .report_misbehavior(bank, "it sent an invalid or conflicting consensus message");
        }
        Feedback::Ok
    }

    /// Returns a closed subscription: the engine's requests to a blocked bank time out like those to a silent one.
    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        ring::channel(NonZeroUsize::MIN).1
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt as _;
    use septet_ledger::Committee;

    use super::*;

    #[test]
    fn limits_the_certificates_of_each_bank() {
        let voters = Voters::new(&Committee::from_genesis(&septet_fixtures::create_genesis(None)), Default::default());
        let mut inbox = Inbox::default();
        let mut receiver = inbox.open_channel(&voters, EngineChannel::Certificates);
        for (bank_index, elapsed) in [(0, Duration::ZERO), (1, Duration::ZERO), (0, RESOLVER_INTERVAL)] {
            let is_delivered = |_: &usize| {
                let now = SystemTime::UNIX_EPOCH + elapsed;
                inbox.deliver_message(now, BankId::ALL[bank_index], EngineChannel::Certificates, Bytes::new());
                receiver.recv().now_or_never().is_some()
            };
            assert_eq!((0..10_000).filter(is_delivered).count(), MAX_CERTIFICATE_COUNT);
        }
    }
}
