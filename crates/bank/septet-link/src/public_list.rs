//! A list that a server gives to callers who know neither its key nor have one that it knows.
//!
//! Nothing here is authenticated or encrypted, so each item must prove itself. A request is [`REQUEST_MARKER`] and an
//! index, in place of a handshake. The response is one frame, which is empty if the list has no such item yet.
//!
//! A holder whose address the server does not know sends [`OFFER_MARKER`] instead. The server answers with the length of
//! its list, and the holder with a frame of the next item, if it has that.

use std::{convert::Infallible, time::Duration};

use anyhow::{Context as _, Result, ensure};
use bytes::{Buf as _, Bytes};
use commonware_runtime::{Clock, Error, IoBuf, IoBufs, Sink, Stream};
use commonware_stream::utils::codec::{recv_frame, send_frame};

use crate::{Environment, PeerAddress, Watched, resolution::AddressCache, run_with_timeout};

/// A handshake starts with the length of a public key instead.
pub(crate) const REQUEST_MARKER: u8 = 0;
pub(crate) const OFFER_MARKER: u8 = 1;
const MAX_ITEM_SIZE: u32 = 256 << 10;
/// A server answers that it lacks an item only after this time, so that a new item reaches its readers at once.
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const OFFER_INTERVAL: Duration = Duration::from_secs(2);

/// Decides whether an offered item is the valid one for an index.
type ItemVerifier = Box<dyn Fn(usize, &[u8]) -> bool + Send + Sync>;

/// An append-only list of items of at most 256 KiB.
#[derive(Default)]
pub struct PublicList {
    items: Watched<Vec<Bytes>>,
    /// Without it, the list accepts no offer.
    verify_item: Option<ItemVerifier>,
}

impl PublicList {
    /// Returns an empty list that appends an item from any caller if `verify_item` accepts its index and its bytes.
    pub fn with_verifier(verify_item: impl Fn(usize, &[u8]) -> bool + Send + Sync + 'static) -> Self {
        Self { items: Watched::default(), verify_item: Some(Box::new(verify_item)) }
    }

    /// Appends those of `items` whose index is beyond the end of the list.
    pub fn extend_to(&self, items: impl IntoIterator<Item = Bytes>) {
        self.items.update(|known| known.extend(items.into_iter().skip(known.len())));
    }

    /// Answers the request whose marker has been read from `stream`.
    pub(crate) async fn answer_request(
        &self,
        clock: &impl Clock,
        mut sink: impl Sink,
        mut stream: impl Stream,
    ) -> Result<()> {
        let index = stream.recv(size_of::<u32>()).await?.get_u32_le() as usize;
        let item =
            run_with_timeout(clock, POLL_TIMEOUT, self.items.wait_until(|items| items.get(index).cloned())).await;
        send_frame(&mut sink, item.unwrap_or_default(), MAX_ITEM_SIZE).await?;
        // Closing first would reset the connection, which can discard the response.
        _ = stream.recv(1).await;
        Ok(())
    }

    /// Answers the offer whose marker has been read from `stream`.
    pub(crate) async fn answer_offer(&self, mut sink: impl Sink, mut stream: impl Stream) -> Result<()> {
        let verify_item = self.verify_item.as_ref().context("the list accepts no offers")?;
        let index = self.items.lock().len();
        sink.send(u32::try_from(index)?.to_le_bytes().to_vec()).await?;
        let item = recv_frame(&mut stream, MAX_ITEM_SIZE).await?.coalesce();
        ensure!(verify_item(index, item.as_ref()), "the offered item {index} is invalid");
        self.items.update(|items| items.extend((items.len() == index).then(|| Bytes::copy_from_slice(item.as_ref()))));
        Ok(())
    }
}

/// Repeatedly offers the server at `address` the first of `items` that its list lacks.
pub async fn offer_public_items(context: &impl Environment, address: PeerAddress, items: &[Bytes]) -> Infallible {
    let sockets = AddressCache::new(address);
    let offer_item = async |socket| {
        let (mut sink, mut stream) = context.dial(socket).await?;
        sink.send(vec![OFFER_MARKER]).await?;
        if let Some(item) = items.get(stream.recv(size_of::<u32>()).await?.get_u32_le() as usize) {
            send_frame(&mut sink, item.clone(), MAX_ITEM_SIZE).await?;
            // Closing first would reset the connection, which can discard the item.
            _ = stream.recv(1).await;
        }
        anyhow::Ok(())
    };
    let repeat_offers = async {
        loop {
            let offers = Vec::from_iter(sockets.wait_for_sockets().await.into_iter().map(offer_item));
            run_with_timeout(context, REQUEST_TIMEOUT, futures::future::join_all(offers)).await;
            context.sleep(OFFER_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        never = sockets.refresh_sockets(context) => never,
        never = repeat_offers => never,
    }
}

/// Asks the server at `address` for item `index` of its list until `accept_item` accepts an answer.
pub async fn wait_for_public_item<T>(
    context: &impl Environment,
    address: PeerAddress,
    index: u32,
    accept_item: impl Fn(&[u8]) -> Option<T>,
) -> T {
    let sockets = AddressCache::new(address);
    let request_item = async |socket| {
        let (mut sink, mut stream) = context.dial(socket).await?;
        sink.send([&[REQUEST_MARKER][..], &index.to_le_bytes()].concat()).await?;
        let item = recv_frame(&mut stream, MAX_ITEM_SIZE).await?.coalesce();
        accept_item(item.as_ref()).context("the item is missing or invalid")
    };
    let poll_server = async {
        loop {
            let requests = Vec::from_iter(sockets.wait_for_sockets().await.into_iter().map(request_item).map(Box::pin));
            if !requests.is_empty()
                && let Some(Ok((item, _))) =
                    run_with_timeout(context, REQUEST_TIMEOUT, futures::future::select_ok(requests)).await
            {
                return item;
            }
            context.sleep(RETRY_DELAY).await;
        }
    };
    tokio::select! {
        biased;
        never = sockets.refresh_sockets(context) => match never {},
        item = poll_server => item,
    }
}

/// A stream whose first byte has been inspected, and is read again.
pub(crate) struct InspectedStream<S> {
    first_byte: Option<IoBuf>,
    stream: S,
}

impl<S> InspectedStream<S> {
    pub fn new(first_byte: IoBuf, stream: S) -> Self {
        Self { first_byte: Some(first_byte), stream }
    }
}

impl<S: Stream> Stream for InspectedStream<S> {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let Some(first_byte) = self.first_byte.take_if(|_| length > 0) else { return self.stream.recv(length).await };
        let mut buffers = self.stream.recv(length - 1).await?;
        buffers.prepend(first_byte);
        Ok(buffers)
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        match &self.first_byte {
            Some(first_byte) => &first_byte.as_ref()[..max_length.min(1)],
            None => self.stream.peek(max_length),
        }
    }
}
