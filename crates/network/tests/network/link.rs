//! A proxy in front of a node, which delays, limits or freezes the connections to it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Buf;
use commonware_runtime::deterministic::Context;
use commonware_runtime::{
    Clock, Error, Listener, Network, Sink, SinkOf, Spawner, Stream, StreamOf, Supervisor,
};
use parking_lot::Mutex;
use tokio::sync::mpsc;

#[derive(Clone, Copy, Debug, Default)]
pub struct LinkConditions {
    pub round_trip: Duration,
    pub bytes_per_second: Option<u32>,
    pub is_frozen: bool,
    /// What the proxy has passed so far, in both directions.
    pub byte_count: usize,
}

/// Listens on `address`, and returns the address to which it passes each connection.
pub async fn start_proxy(
    context: &Context,
    address: SocketAddr,
    conditions: Arc<Mutex<LinkConditions>>,
) -> SocketAddr {
    let target = SocketAddr::new(address.ip(), address.port() + 20_000);
    let mut listener = context.bind(address).await.unwrap();
    context.child("proxy").spawn(async move |context| {
        while let Ok((_, client_sink, client_stream)) = listener.accept().await {
            let conditions = conditions.clone();
            context.child("connection").spawn(async move |context| {
                let (sink, stream) = context.dial(target).await?;
                tokio::select! {
                    biased;
                    result = copy_bytes(&context, client_stream, sink, &conditions) => result,
                    result = copy_bytes(&context, stream, client_sink, &conditions) => result,
                }
            });
        }
    });
    target
}

async fn copy_bytes(
    context: &Context,
    mut stream: StreamOf<Context>,
    mut sink: SinkOf<Context>,
    conditions: &Mutex<LinkConditions>,
) -> Result<(), Error> {
    let (sender, mut packets) = mpsc::unbounded_channel();
    let reading = async move {
        while let Ok(packet) = stream.recv(stream.peek(16 << 10).len().max(1)).await {
            let arrival_time = context.current() + conditions.lock().round_trip / 2;
            sender.send((arrival_time, packet)).unwrap();
        }
        Ok(())
    };
    let writing = async {
        while let Some((arrival_time, packet)) = packets.recv().await {
            context.sleep_until(arrival_time).await;
            let rate = conditions.lock().bytes_per_second;
            if let Some(rate) = rate {
                let duration = Duration::from_secs(packet.remaining() as u64) / rate;
                context.sleep(duration).await;
            }
            while conditions.lock().is_frozen {
                context.sleep(Duration::from_millis(10)).await;
            }
            conditions.lock().byte_count += packet.remaining();
            sink.send(packet).await?;
        }
        Ok(())
    };
    futures::future::try_join(reading, writing)
        .await
        .map(|_| ())
}
