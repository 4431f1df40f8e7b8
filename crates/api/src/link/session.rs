//! The follower's side of one link: what the gateway watches, and the loop that sends it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ahash::{HashMap, HashSet};
use axum::body::Body;
use axum::extract::Request as HttpRequest;
use axum::http::StatusCode;
use axum::response::Response;
use futures::stream::SplitSink;
use futures::{SinkExt, StreamExt};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use meterchain_types::{TransactionId, decode};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::Role;

use super::block_proofs::{find_finality, load_block, prove_entries};
use super::messages::*;
use super::output::{Output, QueuedMessage};
use super::queries::{Call, answer_request, prove_reads};
use super::retained_states::StateWindow;
use crate::caller::Caller;
use crate::error::{ApiError, ApiResult};
use crate::http::request_scope::RequestScope;
use crate::limits::Resource;
use crate::queries::indexed_block::IndexedBlock;
use crate::queries::postings::FilterKey;
use crate::rows::{WatchCommand, serve_watches};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A gateway that reads nothing for this long loses its link.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// The link is not read while this many calls are in progress.
const MAX_CALL_COUNT: usize = 4_096;
/// A gateway that has missed more blocks starts at the head. They must fit its cache of blocks.
const MAX_REPLAYED_BLOCK_COUNT: u64 = 16;

type Socket = WebSocketStream<TokioIo<Upgraded>>;

/// Accepts a gateway. A link has no limit of rate, so only the admin address offers it.
pub async fn open_link(scope: RequestScope, mut request: HttpRequest) -> ApiResult<Response> {
    scope.context.get_node_services()?;
    if !scope.connection.is_admin {
        let message = "gateways connect to the node's api.admin_address";
        return Err(ApiError::new(StatusCode::FORBIDDEN, "admin_only", message));
    }
    let response = create_response_with_body(&request, Body::empty)
        .map_err(|error| ApiError::malformed(format!("expected a WebSocket handshake: {error}")))?;
    let has_revision_2 = request.uri().query() == Some(LINK_QUERY);
    let (caller, upgrade) = (scope.into_caller(), hyper::upgrade::on(&mut request));
    let connection = caller.connection.clone();
    connection.upgrade_to_socket()?;
    let serve = async move {
        if let Ok(upgraded) = upgrade.await {
            let config = Some(create_socket_config());
            let socket = Socket::from_raw_socket(TokioIo::new(upgraded), Role::Server, config);
            let Err(error) = serve_link(caller.clone(), socket.await, has_revision_2).await;
            tracing::info!(gateway = %caller.client, %error, "a gateway's link has ended");
        }
        caller.connection.close();
    };
    connection.replace_task(tokio::spawn(serve).abort_handle());
    Ok(response)
}

async fn serve_link(caller: Caller, socket: Socket, has_revision_2: bool) -> ApiResult<Infallible> {
    // The lease keeps the connection from counting as idle.
    let _lease = caller.connection.acquire_lease(Resource::Streams, 1);
    let ((sink, mut input), (output, queue)) = (socket.split(), Output::create_queue());
    let mut progress = caller.context.source.progress.subscribe();
    let (states, (row_commands, commands)) = (
        caller.context.retained_states.join_window(),
        mpsc::unbounded_channel(),
    );
    let serve_rows = serve_watches(
        caller.context.clone(),
        states.clone(),
        commands,
        output.with_new_budget(),
    );
    let mut session = Session {
        states,
        row_commands,
        caller,
        has_revision_2,
        replies: output.with_new_budget(),
        output,
        calls: JoinSet::new(),
        ids: HashSet::default(),
        selection: Selection::default(),
        next_height: None,
        resumed_height: None,
        applied_height: 0,
        tip_height: 0,
    };
    let serve = async {
        let mut heartbeat = interval(HEARTBEAT_INTERVAL);
        heartbeat.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                _ = heartbeat.tick() => session.send_status().await?,
                _ = progress.changed() => session.send_blocks().await?,
                Some(_) = session.calls.join_next() => {}
                message = input.next(), if session.calls.len() < MAX_CALL_COUNT => {
                    match message.ok_or_else(create_closed_error)?.map_err(ApiError::internal)? {
                        Message::Binary(bytes) => {
                            let message = decode(&bytes).map_err(ApiError::malformed)?;
                            session.handle_message(message).await?;
                        }
                        _ => return Err(create_closed_error()),
                    }
                }
            }
        }
    };
    tokio::select! {
        end = serve => end,
        end = write_messages(sink, queue) => end,
        end = serve_rows => end,
    }
}

fn create_closed_error() -> ApiError {
    ApiError::internal("the gateway has closed the link")
}

async fn write_messages(
    mut sink: SplitSink<Socket, Message>,
    mut queue: mpsc::Receiver<QueuedMessage>,
) -> ApiResult<Infallible> {
    loop {
        let (bytes, _permit) = queue.recv().await.ok_or_else(create_closed_error)?;
        let write = async {
            sink.feed(Message::binary(bytes)).await?;
            match queue.is_empty() {
                true => sink.flush().await,
                false => Ok(()),
            }
        };
        (timeout(WRITE_TIMEOUT, write)
            .await
            .map_err(ApiError::internal)?)
        .map_err(ApiError::internal)?;
    }
}

/// The union of a gateway's selectors.
#[derive(Default)]
struct Selection {
    has_everything: bool,
    /// By field: how many selectors have each key. Two values can share a key.
    keys: [HashMap<FilterKey, usize>; FilterField::ALL.len()],
}

impl Selection {
    fn update_selector(&mut self, selector: Selector, is_added: bool) {
        match selector {
            Selector::Nothing => {}
            Selector::Everything => self.has_everything = is_added,
            Selector::Key(field, value) => {
                let (keys, key) = (
                    &mut self.keys[field as usize],
                    FilterKey::new(field, &value),
                );
                let count = keys.entry(key).or_default();
                *count = count.saturating_add_signed(if is_added { 1 } else { -1 });
                if *count == 0 {
                    keys.remove(&key);
                }
            }
        }
    }
}

struct Session {
    caller: Caller,
    states: Arc<StateWindow>,
    /// See [`LINK_QUERY`].
    has_revision_2: bool,
    output: Output,
    replies: Output,
    row_commands: mpsc::UnboundedSender<WatchCommand>,
    calls: JoinSet<()>,
    ids: HashSet<TransactionId>,
    selection: Selection,
    /// `None` until the gateway follows this node.
    next_height: Option<u64>,
    /// The gateway's last block from another follower, until the first `Applied`.
    resumed_height: Option<u64>,
    /// Of the last `Applied`.
    applied_height: u64,
    /// Of the last tip in a status.
    tip_height: u64,
}

impl Session {
    async fn send_message(&self, message: FollowerMessage) -> ApiResult<()> {
        self.output.send_message(message).await
    }

    async fn handle_message(&mut self, message: GatewayMessage) -> ApiResult<()> {
        match message {
            GatewayMessage::Follow {
                next_height,
                ids,
                selectors,
            } => {
                self.ids.extend(ids);
                for selector in selectors {
                    self.selection.update_selector(selector, true);
                }
                self.next_height = Some(next_height);
                self.resumed_height = next_height.checked_sub(1);
                self.send_blocks().await?;
            }
            GatewayMessage::AddSelector(selector) => self.selection.update_selector(selector, true),
            GatewayMessage::RemoveSelector(selector) => {
                self.selection.update_selector(selector, false);
            }
            GatewayMessage::Unwatch(ids) => {
                for id in ids {
                    self.ids.remove(&id);
                }
            }
            GatewayMessage::Call(number, request) => self.start_call(number, request),
            GatewayMessage::WatchRows(number, query) => {
                drop(self.row_commands.send(WatchCommand::Watch(number, query)));
            }
            GatewayMessage::UnwatchRows(number) => {
                drop(self.row_commands.send(WatchCommand::Unwatch(number)));
            }
        }
        Ok(())
    }

    /// An id is watched before it is searched, so each block is either searched or sent with it.
    fn start_call(&mut self, number: u64, request: Request) {
        match &request {
            Request::Submit(transactions, _) => {
                (self.ids).extend(transactions.iter().map(|transaction| transaction.id()));
            }
            Request::LookUp(ids) => self.ids.extend(ids),
            _ => {}
        }
        let call = Call {
            caller: self.caller.clone(),
            states: self.states.clone(),
            next_height: self.next_height.unwrap_or(0),
            has_revision_2: self.has_revision_2,
        };
        let output = self.replies.clone();
        self.calls.spawn(async move {
            let send_reply = |reply: ApiResult<Reply>| {
                output.send_message(FollowerMessage::Reply(
                    number,
                    reply.map_err(RemoteError::from),
                ))
            };
            if let Err(error) = send_reply(answer_request(&call, request).await).await {
                drop(send_reply(Err(error)).await);
            }
        });
    }

    async fn send_status(&mut self) -> ApiResult<()> {
        let (context, mut tip) = (&self.caller.context, None);
        let height = context.get_latest_height();
        if height > self.tip_height
            && let Ok(block) = load_block(&self.caller, height, None).await
            && let Some(finality) = find_finality(&self.caller, &block).await?
        {
            (tip, self.tip_height) = (Some((block.block.header.clone(), finality)), height);
        }
        let head = context.source.get_head();
        self.states.insert_head(context, &head.chain_state);
        let status = FollowerStatus {
            name: context.get_node_services()?.node_name.clone(),
            chain_id: context.chain_id,
            incarnation: head.get_incarnation(),
            highest_incarnation: context
                .source
                .get_history()?
                .get_highest_incarnation_number(),
            phase: head.report.phase,
            is_draining: context.check_not_draining().is_err(),
            is_connected: (head.report.is_connected)(),
            max_delay_ms: (context.source.get_max_delay()).map(|delay| delay.as_millis() as u64),
            first_height: context.source.get_first_height()?,
            tip,
        };
        drop(head);
        self.send_message(FollowerMessage::Status(status)).await
    }

    /// Sends what the node has delivered and applied since the last call.
    async fn send_blocks(&mut self) -> ApiResult<()> {
        let context = self.caller.context.clone();
        // A head that is read afterwards has the ABIs of every delivered block.
        let (delivered_height, head) = (context.delivery.get_height(), context.source.get_head());
        self.states.insert_head(&context, &head.chain_state);
        let height = head.chain_state.header.height;
        let Some(next_height) = &mut self.next_height else {
            return Ok(());
        };
        if next_height.saturating_add(MAX_REPLAYED_BLOCK_COUNT) <= height || *next_height == 0 {
            *next_height = height;
        }
        if !self.send_blocks_through(height, true).await? {
            return Ok(());
        }
        if height > self.applied_height {
            self.applied_height = height;
            let reads = [create_contracts_read(), create_operator_read()];
            let applied = FollowerMessage::Applied {
                height,
                age_ms: head.get_freshness().age_ms,
                contracts: prove_reads(&head.chain_state.state, &reads)?,
            };
            self.send_message(applied).await?;
            // Rows that start at the gateway's own block, if its state is retained, miss no change.
            let is_recent = |resumed: &u64| {
                (1..MAX_REPLAYED_BLOCK_COUNT).contains(&height.saturating_sub(*resumed))
            };
            for height in self
                .resumed_height
                .take()
                .filter(is_recent)
                .into_iter()
                .chain([height])
            {
                drop(self.row_commands.send(WatchCommand::Advance(height)));
            }
        }
        (self.send_blocks_through(delivered_height, false).await).map(drop)
    }

    /// Returns false if a block has to wait for its certificate.
    async fn send_blocks_through(&mut self, last_height: u64, is_applied: bool) -> ApiResult<bool> {
        while let Some(height) = self.next_height.filter(|height| *height <= last_height) {
            let block = load_block(&self.caller, height, None).await?;
            let Some(finality) = find_finality(&self.caller, &block).await? else {
                return Ok(false);
            };
            let block = prove_entries(&block, finality, self.select_entries(&block)?)?;
            (self.send_message(FollowerMessage::Block { block, is_applied })).await?;
            self.next_height = Some(height + 1);
        }
        Ok(true)
    }

    /// Returns the indexes of the entries that the gateway needs, and stops watching those.
    fn select_entries(&mut self, block: &IndexedBlock) -> ApiResult<Vec<usize>> {
        let mut indexes = Vec::new();
        self.ids.retain(|id| {
            let index = block.find_index(id);
            indexes.extend(index);
            index.is_none()
        });
        if self.selection.has_everything {
            return Ok((0..block.block.entries.len()).collect());
        }
        for (field, keys) in FilterField::ALL.into_iter().zip(&self.selection.keys) {
            if !keys.is_empty() {
                let postings = self.caller.context.source.get_postings(block, field)?;
                for key in postings.iter_keys().filter(|key| keys.contains_key(key)) {
                    indexes.extend(postings.iter_indexes(key, 0));
                }
            }
        }
        Ok(indexes)
    }
}
