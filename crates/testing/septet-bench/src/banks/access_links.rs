//! A model of the links that connect each bank to all others, for the network emulator and the simulation.
//!
//! A lost packet holds up its stream until it is sent again. The model omits TCP's reduction of its rate after a loss.

use rand::{Rng, RngExt as _};
use septet_crypto::BANK_COUNT;
use std::time::Duration;

/// The payload and the headers of a full TCP packet on Ethernet.
const PACKET_PAYLOAD_SIZE: usize = 1_448;
const PACKET_HEADER_SIZE: usize = 66;
/// A sparse stream has no later packets that reveal a loss, so its sender probes after this many round trips (RFC 8985).
const RETRANSMISSION_ROUND_TRIP_COUNT: u32 = 2;

/// The limits of one bank's link.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkLimits {
    pub upload_bits_per_s: Option<u64>,
    pub download_bits_per_s: Option<u64>,
    /// The probability with which a packet that the bank sends is lost. It must be below 1.
    pub loss_probability: f64,
}

/// One direction of a link. Its queue is first in, first out, and has no limit.
#[derive(Default)]
struct Queue {
    /// When it will be empty.
    end_time: Duration,
    byte_count: u64,
}

impl Queue {
    /// Returns when `size` bytes that arrive at `time` have left.
    fn transmit_bytes(&mut self, size: usize, bits_per_s: Option<u64>, time: Duration) -> Duration {
        self.byte_count += size as u64;
        let Some(bits_per_s) = bits_per_s else { return time };
        self.end_time = self.end_time.max(time) + Duration::from_secs(8 * size as u64).div_f64(bits_per_s as f64);
        self.end_time
    }
}

/// The links of all banks, by index. Times have any common origin.
#[derive(Default)]
pub struct AccessLinks {
    pub limits: [LinkLimits; BANK_COUNT],
    uploads: [Queue; BANK_COUNT],
    downloads: [Queue; BANK_COUNT],
}

impl AccessLinks {
    /// Returns when a write of `size` bytes at `time` arrives, on a route whose propagation takes `delay`.
    pub fn compute_arrival_time(
        &mut self,
        [source, destination]: [usize; 2],
        size: usize,
        time: Duration,
        delay: Duration,
        rng: &mut impl Rng,
    ) -> Duration {
        let packet_count = size.div_ceil(PACKET_PAYLOAD_SIZE).max(1);
        let size = size + packet_count * PACKET_HEADER_SIZE;
        let LinkLimits { upload_bits_per_s, loss_probability, .. } = self.limits[source];
        let time = self.uploads[source].transmit_bytes(size, upload_bits_per_s, time);
        let time = self.downloads[destination].transmit_bytes(size, self.limits[destination].download_bits_per_s, time);
        let count_losses =
            |_| (0..).take_while(|_| loss_probability > 0.0 && rng.random_bool(loss_probability)).count();
        let loss_count = (0..packet_count).map(count_losses).max().unwrap_or_default() as u32;
        time + delay + loss_count * RETRANSMISSION_ROUND_TRIP_COUNT * 2 * delay
    }

    /// Returns the bytes that the bank with `index` has uploaded and downloaded, with packet headers.
    pub fn count_bytes(&self, index: usize) -> [u64; 2] {
        [self.uploads[index].byte_count, self.downloads[index].byte_count]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng as _;

    /// Returns the arrival times in ms of full packets that are all sent at time 0 on `routes` with a delay of 15 ms.
    fn send_packets(limits: LinkLimits, routes: impl Iterator<Item = [usize; 2]>) -> Vec<u128> {
        let mut links = AccessLinks { limits: [limits; BANK_COUNT], ..AccessLinks::default() };
        let (rng, delay) = (&mut rand_chacha::ChaCha8Rng::seed_from_u64(0), Duration::from_millis(15));
        routes.map(|route| links.compute_arrival_time(route, 1_448, Duration::ZERO, delay, rng).as_millis()).collect()
    }

    #[test]
    fn shares_each_direction_of_a_link_among_its_routes() {
        let (routes, bits_per_s) = ([[0, 1], [0, 2], [3, 1]], Some(8 * 1_514));
        let upload = LinkLimits { upload_bits_per_s: bits_per_s, ..LinkLimits::default() };
        assert_eq!(send_packets(upload, routes.into_iter()), [1_015, 2_015, 1_015]);
        let download = LinkLimits { download_bits_per_s: bits_per_s, ..LinkLimits::default() };
        assert_eq!(send_packets(download, routes.into_iter()), [1_015, 1_015, 2_015]);
    }

    #[test]
    fn delays_lost_packets_by_two_round_trips() {
        let limits = LinkLimits { loss_probability: 0.01, ..LinkLimits::default() };
        let times_ms = send_packets(limits, std::iter::repeat_n([0, 1], 10_000));
        assert!((70..130).contains(&times_ms.iter().filter(|&&time_ms| time_ms == 75).count()));
    }
}
