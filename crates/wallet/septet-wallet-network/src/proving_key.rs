//! Downloads a proving key in parts, so that a slow or broken connection loses at most one.

use crate::backoff::increase_repeat_delay;
use crate::{Banks, NetworkError, Result, SharedNetwork, reject_response};
use septet_api::{ApiClient, ClientError, endpoint::PROVING_KEY};
use septet_crypto::{BankId, Digest};
use septet_oblivious::ObliviousClient;
use septet_proof::ProvingKey;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The sizes of parts, each of which nearly fills a size of responses through a relay.
const PART_SIZES: [u32; 3] = [63 << 10, 255 << 10, 1_023 << 10];
/// The size grows after a part that took less than this, and shrinks after one that took eight times as long.
const FAST_PART_TIME: Duration = Duration::from_millis(500);
/// A part that takes over twice that time, and has fewer bytes per second, makes the next one use another relay.
const MIN_RELAY_RATE: f64 = 200_000.0;

impl SharedNetwork {
    /// Appends the rest of the proving key with `hash` to `bytes`, and verifies the whole.
    ///
    /// After a failure, `bytes` has the part that a later call need not download again. Only the lack of progress is a
    /// timeout. `report_progress` receives the number of bytes so far and their total.
    pub async fn download_proving_key(
        &self,
        hash: &Digest,
        bytes: &mut Vec<u8>,
        report_progress: impl Fn(u64, u64) + Sync,
    ) -> Result<()> {
        let session = self.create_bank_session();
        let mut banks = VecDeque::from(session.list_banks());
        loop {
            let sources = download_parts(self, &session, &mut banks, hash, bytes, &report_progress).await?;
            if ProvingKey::hash_bytes(bytes) == *hash {
                return Ok(());
            }
            // The hash does not show which part is false.
            bytes.clear();
            banks.retain(|bank| !sources.contains(bank));
            if banks.is_empty() {
                return Err(NetworkError::from_unavailable("the banks' proving key does not have the certified hash"));
            }
        }
    }
}

/// Completes `bytes`, and returns the banks that have supplied a part. It changes banks after a failure or a slow part.
async fn download_parts(
    network: &SharedNetwork,
    session: &Banks,
    banks: &mut VecDeque<BankId>,
    hash: &Digest,
    bytes: &mut Vec<u8>,
    report_progress: &impl Fn(u64, u64),
) -> Result<BTreeSet<BankId>> {
    let (mut sources, mut size_index, mut failure_count, mut slow_count) = (BTreeSet::new(), 0, 0, 0);
    let (mut delay, mut progress_time) = (Duration::ZERO, Instant::now());
    loop {
        let (bank, offset, size, start) = (banks[0], bytes.len() as u64, PART_SIZES[size_index], Instant::now());
        match session.ask_bank(bank, |client| fetch_part(client, hash, offset, size)).await {
            Ok((total_size, part)) => {
                (failure_count, delay, progress_time) = (0, Duration::ZERO, Instant::now());
                sources.insert(bank);
                bytes.extend(part);
                report_progress(bytes.len() as u64, total_size);
                if bytes.len() as u64 >= total_size {
                    return Ok(sources);
                }
            }
            Err(error) => {
                failure_count += 1;
                if failure_count >= banks.len() && progress_time.elapsed() >= session.get_timeout() {
                    return Err(NetworkError::Unavailable(format!(
                        "no bank supplied the proving key; bank {bank}: {error}"
                    )));
                }
                delay = increase_repeat_delay(delay);
                sleep(delay).await;
                banks.rotate_left(1);
                continue;
            }
        }
        if start.elapsed() > 2 * FAST_PART_TIME && f64::from(size) < start.elapsed().as_secs_f64() * MIN_RELAY_RATE {
            network.get_relays().inspect(ObliviousClient::demote_first_relay);
        }
        if start.elapsed() < FAST_PART_TIME {
            size_index = (size_index + 1).min(PART_SIZES.len() - 1);
        } else if start.elapsed() > 8 * FAST_PART_TIME {
            size_index = size_index.saturating_sub(1);
            // If three banks are slow, so is the wallet's own link.
            slow_count += 1;
            banks.rotate_left(usize::from(slow_count < crate::banks::AGREEMENT_COUNT));
        }
    }
}

async fn fetch_part(client: ApiClient, hash: &Digest, offset: u64, size: u32) -> Result<(u64, Vec<u8>), ClientError> {
    let (total_size, part) = client.get_proving_key_part(hash, offset, size).await?;
    let expected_size = total_size.saturating_sub(offset).min(size.into());
    if total_size > PROVING_KEY.max_response_bytes as u64 || part.len() as u64 != expected_size {
        return Err(reject_response(format!(
            "the part has {} of {total_size} bytes, expected {expected_size}",
            part.len()
        )));
    }
    Ok((total_size, part))
}
