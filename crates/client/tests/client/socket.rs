use std::time::Duration;

use futures::{SinkExt, StreamExt};
use meterchain_client::{ClientError, NodeClient, Socket};
use meterchain_models::{ClientMessage, SubscribeRequest};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;

/// These messages exceed the kernel's buffers.
const MESSAGE_COUNT: usize = 64;
const MESSAGE_BYTES: usize = 1 << 20;
const TEST_TIMEOUT: Duration = Duration::from_secs(90);

async fn open_socket_pair() -> (Socket, WebSocketStream<TcpStream>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = NodeClient::new(&listener.local_addr().unwrap().to_string()).unwrap();
    let server =
        async { tokio_tungstenite::accept_async(listener.accept().await.unwrap().0).await };
    let (socket, server) = tokio::join!(node.open_socket(""), server);
    (socket.unwrap(), server.unwrap())
}

async fn send_messages(socket: &mut Socket) -> Result<(), ClientError> {
    let message = ClientMessage::Subscribe(Box::new(SubscribeRequest {
        topic: Some("x".repeat(MESSAGE_BYTES)),
        ..SubscribeRequest::default()
    }));
    for _ in 0..MESSAGE_COUNT {
        socket.send_message(&message).await?;
    }
    Ok(())
}

#[tokio::test]
async fn send_completes_while_the_node_waits_to_write() {
    let (mut socket, mut stream) = open_socket_pair().await;
    let server = async {
        for index in 0..MESSAGE_COUNT {
            let text = format!("{index}{}", " ".repeat(MESSAGE_BYTES));
            stream.send(Message::text(text)).await.unwrap();
        }
        for _ in 0..MESSAGE_COUNT {
            assert!(stream.next().await.unwrap().unwrap().len() > MESSAGE_BYTES);
        }
    };
    let client = async {
        send_messages(&mut socket).await.unwrap();
        for index in 0..MESSAGE_COUNT {
            assert_eq!(socket.receive_message::<usize>().await.unwrap(), index);
        }
    };
    (timeout(TEST_TIMEOUT, async { tokio::join!(server, client) }).await)
        .expect("both sides wait to write");
}

#[tokio::test]
async fn send_fails_if_the_node_reads_nothing() {
    let (mut socket, _stream) = open_socket_pair().await;
    let result = timeout(TEST_TIMEOUT, send_messages(&mut socket)).await;
    let error = result.expect("the send has no deadline").unwrap_err();
    assert!(error.to_string().contains("read no message"), "{error}");
}
