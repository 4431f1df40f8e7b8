//! Two producers' links on a network that the test controls.

use commonware_cryptography::Signer;
use commonware_cryptography::ed25519::PrivateKey;
use commonware_runtime::{Runner, Supervisor, deterministic};
use futures::future::{BoxFuture, FutureExt};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(100);

/// Changes, drops or repeats one datagram.
type Interference = Box<dyn FnMut(Vec<u8>) -> Vec<Vec<u8>> + Send>;

/// What one side has been sent.
#[derive(Default)]
struct Mailbox {
    frames: Vec<Bytes>,
    messages: Vec<Bytes>,
    /// What this side measures in place of [`ROUND_TRIP`].
    round_trip: Option<Duration>,
    shard_count: usize,
    is_disconnected: bool,
}

#[derive(Clone)]
struct Side {
    index: usize,
    mailboxes: Arc<Mutex<[Mailbox; 2]>>,
    interference: Arc<Mutex<Interference>>,
    /// Sending waits while the test holds it.
    socket_lock: Arc<tokio::sync::Mutex<()>>,
    outbound: mpsc::UnboundedSender<Vec<u8>>,
    inbound: Arc<tokio::sync::Mutex<mpsc::UnboundedReceiver<Vec<u8>>>>,
}

impl LinkHost for Side {
    fn send_frame(&self, _peer: &PublicKey, frame: Bytes) {
        self.mailboxes.lock()[1 - self.index].frames.push(frame);
    }

    fn deliver_message(&self, _peer: &PublicKey, _channel: u8, message: Bytes) {
        self.mailboxes.lock()[self.index].messages.push(message);
    }

    fn is_connected(&self, _peer: &PublicKey) -> bool {
        !self.mailboxes.lock()[self.index].is_disconnected
    }

    fn record_shard(&self, _peer: &PublicKey) {
        self.mailboxes.lock()[self.index].shard_count += 1;
    }

    fn get_round_trip(&self, _peer: &PublicKey) -> Option<Duration> {
        (self.mailboxes.lock()[self.index].round_trip).or(Some(ROUND_TRIP))
    }
}

impl DatagramSocket for Side {
    fn send_datagrams(
        &self,
        _: SocketAddr,
        bytes: Vec<u8>,
        datagram_bytes: usize,
    ) -> BoxFuture<'_, ()> {
        for datagram in bytes.chunks(datagram_bytes) {
            for datagram in (self.interference.lock())(datagram.to_vec()) {
                self.outbound.send(datagram).unwrap();
            }
        }
        self.socket_lock.lock().map(drop).boxed()
    }

    fn receive_datagrams<'a>(
        &'a self,
        buffer: &'a mut Vec<u8>,
    ) -> BoxFuture<'a, (SocketAddr, usize)> {
        async move {
            *buffer = self.inbound.lock().await.recv().await.unwrap();
            (([192, 0, 2, 1], 1).into(), buffer.len())
        }
        .boxed()
    }
}

struct Pair {
    context: deterministic::Context,
    sides: [Side; 2],
    links: [Links; 2],
    /// The messages that side 0 has sent again over TCP.
    resent_count: usize,
}

fn get_key(index: usize) -> PublicKey {
    PrivateKey::from_seed(index as u64).public_key()
}

/// Only side 0 has its peer's address.
fn create_peer(index: usize) -> LinkPeer {
    LinkPeer {
        key: get_key(index),
        name: format!("p{index}").parse().unwrap(),
        address: (index == 1).then(|| "192.0.2.2:1".to_owned()),
    }
}

fn run_pair(test: impl AsyncFnOnce(Pair)) {
    deterministic::Runner::seeded(1).start(|context| async move {
        let [
            (first_sender, first_receiver),
            (second_sender, second_receiver),
        ] = [(); 2].map(|()| mpsc::unbounded_channel());
        let mailboxes = Arc::<Mutex<[Mailbox; 2]>>::default();
        let interference = Arc::new(Mutex::<Interference>::new(Box::new(|bytes| vec![bytes])));
        let ends = [
            (0, first_sender, second_receiver),
            (1, second_sender, first_receiver),
        ];
        let sides = ends.map(|(index, outbound, inbound)| Side {
            index,
            mailboxes: mailboxes.clone(),
            interference: interference.clone(),
            socket_lock: Arc::default(),
            outbound,
            inbound: Arc::new(inbound.into()),
        });
        let links = sides.clone().map(|side| {
            let (peer, socket) = (create_peer(1 - side.index), Arc::new(side.clone()));
            let links = Links::start(context.child("links"), Some(socket), side);
            links.set_peers(vec![peer]);
            links
        });
        let mut pair = Pair {
            context,
            sides,
            links,
            resent_count: 0,
        };
        pair.run_seconds(2).await;
        test(pair).await
    });
}

impl Pair {
    async fn run_seconds(&mut self, second_count: u64) {
        for _ in 0..second_count * 100 {
            self.context.sleep(Duration::from_millis(10)).await;
            for index in 0..2 {
                let frames = std::mem::take(&mut self.sides[0].mailboxes.lock()[index].frames);
                for frame in frames {
                    let header = Frame::deserialize(&mut &frame[1..]).unwrap();
                    self.resent_count += usize::from(matches!(header, Frame::Resent { .. }));
                    self.links[index].handle_frame(&get_key(1 - index), frame);
                }
            }
        }
    }

    fn set_interference(&self, interference: impl FnMut(Vec<u8>) -> Vec<Vec<u8>> + Send + 'static) {
        *self.sides[0].interference.lock() = Box::new(interference);
    }

    /// Returns a list that receives a copy of each further datagram.
    fn record_datagrams(&self) -> Arc<Mutex<Vec<Vec<u8>>>> {
        let recording = Arc::<Mutex<Vec<Vec<u8>>>>::default();
        let recorder = recording.clone();
        self.set_interference(move |bytes| {
            recorder.lock().push(bytes.clone());
            vec![bytes]
        });
        recording
    }

    fn count_shards(&self, index: usize) -> usize {
        self.sides[0].mailboxes.lock()[index].shard_count
    }

    /// Sends 50 messages from side `index`, and checks that the other side gets each of them once.
    async fn check_delivery(&mut self, index: usize) {
        let expected = Vec::from_iter(
            (0..50).map(|size| Bytes::from(vec![size; usize::from(size).pow(2) * 20])),
        );
        for message in &expected {
            let mut peers = vec![get_key(1 - index)];
            self.links[index].send_message(&mut peers, 0, message);
            assert!(peers.is_empty(), "the message was left to TCP");
        }
        self.run_seconds(1).await;
        let mut messages = std::mem::take(&mut self.sides[0].mailboxes.lock()[1 - index].messages);
        messages.sort();
        assert!(messages == expected, "{} messages arrived", messages.len());
    }
}

#[test]
fn code_repairs_scattered_loss_in_both_directions_without_tcp() {
    run_pair(async |mut pair| {
        let mut count = 0;
        pair.set_interference(move |bytes| {
            count += 1;
            Vec::from_iter((count % 10 != 0).then_some(bytes))
        });
        pair.check_delivery(0).await;
        pair.check_delivery(1).await;
        assert_eq!(pair.resent_count, 0);
    });
}

#[test]
fn each_message_arrives_once_although_datagrams_are_lost_altered_and_repeated() {
    run_pair(async |mut pair| {
        let mut rng = StdRng::seed_from_u64(1);
        pair.set_interference(move |mut bytes| {
            let index = rng.random_range(0..bytes.len());
            match rng.random_range(0..12) {
                0 => bytes[index] ^= 1,
                1 => bytes.truncate(index),
                _ => {}
            }
            vec![bytes; [0, 1, 1, 2, 2, 3, 3, 3][rng.random_range(0..8)]]
        });
        pair.check_delivery(0).await;
        assert!(
            (1..50).contains(&pair.resent_count),
            "{}",
            pair.resent_count
        );
    });
}

#[test]
fn path_that_drops_large_datagrams_is_left_to_tcp_until_it_carries_them() {
    run_pair(async |mut pair| {
        pair.set_interference(|bytes| Vec::from_iter((bytes.len() < 1_000).then_some(bytes)));
        pair.check_delivery(0).await;
        pair.run_seconds(5).await;
        assert_eq!(pair.links[0].count_distant_peers(), (0, 1));
        pair.set_interference(|bytes| vec![bytes]);
        pair.run_seconds(6).await;
        pair.check_delivery(0).await;
    });
}

#[test]
fn datagrams_are_encrypted_and_a_new_session_refuses_those_of_the_old_one() {
    run_pair(async |mut pair| {
        let recording = Arc::<Mutex<Vec<Vec<u8>>>>::default();
        let recorder = recording.clone();
        pair.set_interference(move |bytes| {
            assert!(!bytes.windows(16).any(|window| window == [7; 16]));
            recorder.lock().push(bytes.clone());
            vec![bytes]
        });
        pair.check_delivery(0).await;
        pair.links[1].set_peers(Vec::new());
        pair.links[1].set_peers(vec![create_peer(0)]);
        pair.run_seconds(3).await;
        for datagram in recording.lock().drain(..) {
            pair.sides[0].outbound.send(datagram).unwrap();
        }
        pair.check_delivery(0).await;
    });
}

#[test]
fn small_message_overtakes_queued_block_data() {
    run_pair(async |mut pair| {
        let messages = [100_000, 100_000, 200].map(|size| Bytes::from(vec![0; size]));
        for message in &messages {
            pair.links[0].send_message(&mut vec![get_key(1)], 0, message);
        }
        pair.run_seconds(1).await;
        let mailboxes = pair.sides[0].mailboxes.lock();
        let sizes = Vec::from_iter(mailboxes[1].messages.iter().map(Bytes::len));
        assert_eq!(sizes, [200, 100_000, 100_000]);
    });
}

#[test]
fn near_peer_becomes_distant_only_if_its_round_trip_stays_long() {
    run_pair(async |mut pair| {
        let short = Some(Duration::from_millis(1));
        for (round_trip, second_count, is_near) in
            [(short, 1, true), (None, 9, true), (None, 2, false)]
        {
            pair.sides[0].mailboxes.lock()[0].round_trip = round_trip;
            pair.run_seconds(second_count).await;
            assert_eq!(
                pair.links[0].get_regions().is_near(&create_peer(1).name),
                is_near
            );
        }
    });
}

#[test]
fn repeated_datagram_does_not_show_that_its_sender_is_alive() {
    run_pair(async |mut pair| {
        let recording = pair.record_datagrams();
        pair.check_delivery(0).await;
        let shard_count = pair.count_shards(1);
        for datagram in recording.lock().drain(..) {
            pair.sides[0].outbound.send(datagram).unwrap();
        }
        pair.run_seconds(1).await;
        assert_eq!(pair.count_shards(1), shard_count);
    });
}

#[test]
fn peer_without_a_connection_gets_no_datagram_and_is_not_heard() {
    run_pair(async |mut pair| {
        pair.sides[0].mailboxes.lock()[0].is_disconnected = true;
        pair.run_seconds(1).await;
        let shard_counts = [0, 1].map(|index| pair.count_shards(index));
        for index in 0..2 {
            let message = Bytes::from_static(b"vote");
            pair.links[index].send_message(&mut vec![get_key(1 - index)], 0, &message);
        }
        pair.run_seconds(2).await;
        assert_eq!([0, 1].map(|index| pair.count_shards(index)), shard_counts);
        pair.sides[0].mailboxes.lock()[0].is_disconnected = false;
        pair.run_seconds(1).await;
        pair.check_delivery(0).await;
    });
}

#[test]
fn message_that_tcp_has_taken_over_leaves_the_queue_of_a_blocked_socket() {
    run_pair(async |mut pair| {
        let recording = pair.record_datagrams();
        let guard = pair.sides[0].socket_lock.clone().lock_owned().await;
        let message = Bytes::from(vec![0; MAX_CODED_MESSAGE_BYTES]);
        pair.links[0].send_message(&mut vec![get_key(1)], 0, &message);
        pair.run_seconds(1).await;
        assert_eq!(pair.resent_count, 1);
        drop(guard);
        pair.run_seconds(1).await;
        let datagram_count = recording.lock().len();
        assert!(datagram_count < 20, "datagram_count={datagram_count}");
    });
}

#[test]
fn extreme_values_in_authentic_datagrams_and_frames_stop_no_link() {
    run_pair(async |mut pair| {
        let rng = &mut StdRng::seed_from_u64(1);
        let (_, session) =
            (pair.links[0].state.lock().links[&get_key(1)].get_destination()).unwrap();
        let sizes = [0, 1, 2, 3, MAX_SHARD_BYTES, 9 * MAX_SHARD_BYTES];
        for nonce in 1 << 32..(1 << 32) + 20_000 {
            let id = *[0, rng.random_range(0..200), u64::MAX].choose(rng).unwrap();
            let message_bytes = *[
                *sizes.choose(rng).unwrap() as u32,
                MAX_CODED_MESSAGE_BYTES as u32,
                u32::MAX,
            ]
            .choose(rng)
            .unwrap();
            let channel = *[0, 5, 6, PROBE_CHANNEL].choose(rng).unwrap();
            let header = match rng.random_ratio(1, 8) {
                true => Datagram::Acknowledgement { ids: vec![id; 3] },
                false => Datagram::Shard {
                    id,
                    channel,
                    message_bytes,
                    index: *[rng.random_range(0..12), u16::MAX].choose(rng).unwrap(),
                },
            };
            let (shard, mut datagram) = (vec![1; *sizes.choose(rng).unwrap()], Vec::new());
            session.append_datagram(nonce, &[&encode(&header), &shard], &mut datagram);
            pair.sides[0].outbound.send(datagram).unwrap();
            if rng.random_ratio(1, 200) {
                let mut frame = encode(&(FRAME_MARKER, Frame::Resent { id, channel }));
                frame.truncate(rng.random_range(1..=frame.len()));
                pair.links[1].handle_frame(&get_key(0), frame.into());
                pair.context.sleep(TICK).await;
            }
        }
        pair.run_seconds(1).await;
        pair.sides[0].mailboxes.lock()[0].messages.clear();
        pair.check_delivery(1).await;
    });
}
