//! Moves bytes between nodes, for the producers' mesh and the relay network. It knows neither blocks
//! nor votes. `docs/internals/network.md` describes the protocols.

mod address;
mod compression;
mod datagram_socket;
mod erasure_code;
mod limited_socket;
mod links;
mod network_keys;
mod tcp;

pub use address::resolve_address;
pub use compression::{compress_bytes, decompress_bytes, is_compressed};
pub use datagram_socket::{DatagramSocket, bind_datagram_socket};
pub use erasure_code::{decode_shards, encode_shards};
pub use limited_socket::{Limited, LimitedSink, limit_connection, wait_for_limit};
pub use links::{FRAME_MARKER, LinkHost, LinkPeer, Links, RegionMap};
pub use network_keys::{
    MAX_RECORD_BYTES, NetworkKey, NetworkKeys, SecureSink, SecureStream, create_handshake,
};
pub use tcp::{
    ProbeReply, SocketListener, SocketSink, SocketStream, bind_listener, dial_socket,
    probe_listener,
};
