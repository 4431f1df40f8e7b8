//! Routes what the relay network receives into the node's tasks.

use bytes::Bytes;
use meterchain_mempool::{Admission, Origin};
use meterchain_network::Host;
use meterchain_types::{FinalBlock, SignedTransaction};
use tokio::sync::mpsc;

#[derive(Clone)]
pub(crate) struct RelayHost {
    pub admission: Admission,
    pub ranges: mpsc::Sender<Vec<FinalBlock>>,
    pub stream_messages: mpsc::Sender<Bytes>,
}

impl Host for RelayHost {
    async fn deliver_final(&self, blocks: Vec<FinalBlock>) {
        let _ = self.ranges.send(blocks).await;
    }

    fn deliver_stream(&self, message: Bytes) {
        // A block whose stream has a gap is fetched once it is final.
        let _ = self.stream_messages.try_send(message);
    }

    async fn deliver_transactions(&self, transactions: Vec<SignedTransaction>) {
        // The child stays responsible for its transactions and resends any that are refused here.
        self.admission.submit(transactions, Origin::Relay).await;
    }
}
