//! Notices and receipts, and their encryption.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit as _, Nonce, aead::Aead as _};
use rand_core::CryptoRng;
use septet_crypto::{DecodeError, Note, Nullifier, QUORUM, encoding::encode_versioned, hash_value};
use septet_ledger::{CommitteeSource, NoteTag, OutputNote, execution::list_outputs, view::CommittedOperation};
use x25519_dalek::{PublicKey, StaticSecret};
use zeroize::Zeroizing;

use crate::{
    FORMAT_VERSION, Mailbox, MailboxError, MailboxId, NoteLocation, OwnerKey, mailbox::compute_shared_secret,
    truncate_digest,
};

/// The size of every encrypted notice.
pub const NOTICE_SIZE: usize = 256;
/// The size of every encrypted receipt. Five notices and five receipts fit a padded response of 16 KiB.
pub const RECEIPT_SIZE: usize = 2_944;
/// The ephemeral key and the authentication tag.
const OVERHEAD: usize = 32 + 16;
/// Takes the place of the ephemeral key in an overflow marker.
const OVERFLOW_PREFIX: &[u8] = b"septet/mailbox-overflow/v1";

/// What a payer stores before it submits a payment. It proves nothing: anyone can write one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    /// The note that the payment will create.
    pub note: Note,
    /// A nullifier of the payment, by which the payee finds it at a bank if no receipt follows.
    pub nullifier: Nullifier,
    /// The time of the payment's anchor. The payment cannot commit after that anchor's lifetime.
    pub anchor_time_ms: u64,
    /// The tag of the request that the payment pays, if there is one.
    pub request_tag: Option<NoteTag>,
    /// Up to 64 bytes of text that the payer has chosen.
    pub memo: String,
}

/// What a payer, or the bank of a deposit, stores after the commit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The operation that created the payee's note, with its certificate.
    pub committed: CommittedOperation,
    /// The writer's unverified claim of where that note is.
    pub location: Option<NoteLocation>,
}

impl Receipt {
    /// Checks that the ledger committed the operation, and returns its last output, which is the payee's.
    ///
    /// The caller must still decrypt that output. Anyone can write a receipt of any operation, and can write it twice.
    pub fn verify(&self, committees: &impl CommitteeSource) -> Result<OutputNote, MailboxError> {
        self.committed.verify(committees)?;
        list_outputs(&self.committed.operation)
            .pop()
            .ok_or_else(|| DecodeError::new("the operation has no output").into())
    }

    /// Returns the encoding without the signatures that exceed a quorum, and without the siblings if they do not fit.
    fn encode_compactly(&self) -> Vec<u8> {
        let mut receipt = self.clone();
        let signatures = &mut receipt.committed.certificate.certified_checkpoint.signatures.0;
        while signatures.len() > QUORUM {
            signatures.pop_last();
        }
        if encode_versioned(FORMAT_VERSION, &receipt).len() + OVERHEAD > RECEIPT_SIZE {
            receipt.location.iter_mut().for_each(|location| location.siblings = None);
        }
        encode_versioned(FORMAT_VERSION, &receipt)
    }
}

/// The content of one entry of a mailbox.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// A payment is about to be submitted.
    Notice(Notice),
    /// An operation has committed.
    Receipt(Box<Receipt>),
}

/// Identifies a ciphertext in one mailbox, so that a host stores a repeated write once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct MessageId(pub [u8; 16]);

/// An encrypted [`Message`] of [`NOTICE_SIZE`] or [`RECEIPT_SIZE`] bytes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct SealedMessage(Vec<u8>);

impl TryFrom<Vec<u8>> for SealedMessage {
    type Error = MailboxError;

    fn try_from(bytes: Vec<u8>) -> Result<Self, MailboxError> {
        match bytes.len() {
            NOTICE_SIZE | RECEIPT_SIZE => Ok(Self(bytes)),
            size if size > RECEIPT_SIZE => {
                Err(MailboxError::TooLarge { name: "message", size, max_size: RECEIPT_SIZE })
            }
            size => {
                Err(DecodeError::new(format!("the message has {size} bytes, expected {NOTICE_SIZE} or {RECEIPT_SIZE}"))
                    .into())
            }
        }
    }
}

impl BorshDeserialize for SealedMessage {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::try_from(Vec::deserialize_reader(reader)?).map_err(DecodeError::new)?)
    }
}

impl SealedMessage {
    /// Returns what a host appends at `index` to show the owner that it has refused writes. No payer can write it.
    pub fn create_overflow_marker(index: u64) -> Self {
        let mut bytes = [OVERFLOW_PREFIX, &index.to_le_bytes()].concat();
        bytes.resize(NOTICE_SIZE, 0);
        Self(bytes)
    }

    /// Returns whether the message starts like a result of [`Self::create_overflow_marker`].
    pub fn is_overflow_marker(&self) -> bool {
        self.0.starts_with(OVERFLOW_PREFIX)
    }

    /// Returns the ciphertext.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns the id of this ciphertext in the mailbox with `mailbox_id`.
    pub fn compute_id(&self, mailbox_id: &MailboxId) -> MessageId {
        MessageId(truncate_digest(hash_value("septet/mailbox-message/v1", &(mailbox_id, self))))
    }
}

impl Message {
    /// Decodes the padded plaintext of a ciphertext, whose size selects the variant.
    pub fn from_plaintext(plaintext: &[u8]) -> Result<Self, DecodeError> {
        let content = plaintext.strip_prefix(&[FORMAT_VERSION]);
        let mut content = content.ok_or_else(|| DecodeError::new("the message has an unknown format version"))?;
        let message = if plaintext.len() + OVERHEAD == NOTICE_SIZE {
            Notice::deserialize(&mut content).map(Self::Notice)
        } else {
            Box::deserialize(&mut content).map(Self::Receipt)
        };
        message.map_err(DecodeError::new)
    }

    /// Returns the input of [`Self::from_plaintext`].
    pub fn to_plaintext(&self) -> Result<Zeroizing<Vec<u8>>, MailboxError> {
        let (name, sealed_size, content) = match self {
            Self::Notice(notice) => ("notice", NOTICE_SIZE, encode_versioned(FORMAT_VERSION, notice)),
            Self::Receipt(receipt) => ("receipt", RECEIPT_SIZE, receipt.encode_compactly()),
        };
        pad_content(name, &Zeroizing::new(content), sealed_size - OVERHEAD)
    }
}

pub(crate) fn pad_content(
    name: &'static str,
    content: &[u8],
    max_size: usize,
) -> Result<Zeroizing<Vec<u8>>, MailboxError> {
    let mut plaintext = Zeroizing::new(vec![0; max_size]);
    let size = content.len();
    plaintext.get_mut(..size).ok_or(MailboxError::TooLarge { name, size, max_size })?.copy_from_slice(content);
    Ok(plaintext)
}

impl Mailbox {
    /// Encrypts `message` with a new ephemeral key. A retry must send the same ciphertext, or the host stores both.
    pub fn seal_message(&self, message: &Message, rng: &mut impl CryptoRng) -> Result<SealedMessage, MailboxError> {
        let secret = StaticSecret::random_from_rng(rng);
        let ephemeral_key = PublicKey::from(&secret).to_bytes();
        let cipher = self.create_message_cipher(&secret, self.encryption_key, &ephemeral_key)?;
        let ciphertext = cipher.encrypt(&Nonce::default(), message.to_plaintext()?.as_slice());
        Ok(SealedMessage([&ephemeral_key[..], &ciphertext.expect("the plaintext is short")].concat()))
    }

    /// Each key encrypts one message, so the nonce is zero.
    fn create_message_cipher(
        &self,
        secret: &StaticSecret,
        public_key: [u8; 32],
        ephemeral_key: &[u8; 32],
    ) -> Result<ChaCha20Poly1305, MailboxError> {
        let key = self.derive_key(compute_shared_secret(secret, public_key)?.as_bytes(), "message", ephemeral_key);
        Ok(ChaCha20Poly1305::new((&*key).into()))
    }
}

impl OwnerKey {
    /// Decrypts a message from the owner's `mailbox`.
    pub fn open_message(&self, mailbox: &Mailbox, sealed: &SealedMessage) -> Result<Message, MailboxError> {
        let (ephemeral_key, ciphertext) = sealed.0.split_first_chunk().expect("both sizes exceed that of a key");
        let cipher = mailbox.create_message_cipher(&self.secret, *ephemeral_key, ephemeral_key)?;
        let plaintext = cipher.decrypt(&Nonce::default(), ciphertext).map_err(|_| MailboxError::Undecryptable)?;
        Ok(Message::from_plaintext(&Zeroizing::new(plaintext))?)
    }
}
