using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.IO;
using System.Linq;
using System.Net.WebSockets;
using System.Threading;
using System.Threading.Tasks;

namespace Meterchain
{
    internal sealed class Node
    {
        public Node(string url)
        {
            if (!Uri.TryCreate(url.Trim(), UriKind.Absolute, out Uri? uri) || uri.Scheme is not ("http" or "https"))
                throw new ArgumentException("expected a URL that starts with http:// or https://", nameof(url));
            string path = uri.AbsolutePath.TrimEnd('/');
            Name = $"{uri.Scheme}://{uri.Authority}{path}";
            SocketUri = new Uri($"ws{Name.Substring("http".Length)}/v1/socket{uri.Query}");
            if (uri.UserInfo.Length > 0)
                Authorization = "Basic " + Convert.ToBase64String(Binary.Utf8.GetBytes(Uri.UnescapeDataString(uri.UserInfo)));
        }

        /// <summary>The URL without its password.</summary>
        public string Name { get; }
        public Uri SocketUri { get; }
        public string? Authorization { get; }

        /// <summary>Doubles with each timeout until the next answer, so that a slow link makes progress.</summary>
        public int TimeoutFactor { get; set; } = 1;

        /// <summary>The one that new operations use. Any other closes once it is idle.</summary>
        public Connection? Connection { get; set; }
    }

    /// <summary>The messages of one subscription that its consumer has not taken yet.</summary>
    internal sealed class Inbox
    {
        private readonly AsyncQueue<(Json Message, long Size)> _messages = new();

        public Inbox(Connection connection, long number) => (Connection, Number) = (connection, number);

        public Connection Connection { get; }
        public long Number { get; }
        public long BufferedBytes { get; private set; }

        /// <summary><see cref="Json.Null"/> ends the subscription, so that the consumer resumes it.</summary>
        public void AddMessage(Json message, long size)
        {
            BufferedBytes += size;
            _messages.Enqueue((message, size));
        }

        public async Task<Json> ReceiveMessageAsync(CancellationToken cancellation)
        {
            (Json message, long size) = await _messages.DequeueAsync(cancellation);
            BufferedBytes -= size;
            return message;
        }
    }

    /// <summary>One WebSocket to one node; see <c>docs/reference/websocket.md</c>. It runs on the client's scheduler.</summary>
#pragma warning disable CA1001 // RunAsync disposes the socket.
    internal sealed class Connection
#pragma warning restore CA1001
    {
        /// <summary>With only subscriptions, a node is probed after this many response timeouts of silence.</summary>
        private const int IdleTimeoutFactor = 15;

        /// <summary>A working node can lose a transaction, which is resent after this many response timeouts.</summary>
        private const int ResultTimeoutFactor = 5;
        private const int MaxTimeoutFactor = 32;

        /// <summary>The node's limit for one connection.</summary>
        private const int MaxSubscriptionCount = 64;

        /// <summary>The node closes the connection after a larger message.</summary>
        private const int MaxMessageBytes = 576 << 10;

        /// <summary>A node without a source of blocks is left once its last block is two slots old.</summary>
        private const int MaxDisconnectedAgeMs = 1_000;

        private readonly ClientOptions _options;
        private readonly Action<Node, Json> _checkStatus;
        private readonly ClientWebSocket _socket = new();
        private readonly CancellationTokenSource _closing = new();
        private readonly TaskCompletionSource<bool> _settled = Tasks.CreateSource<bool>();
        private readonly AsyncQueue<(byte[] Data, WebSocketMessageType Type)> _output = new();
        private readonly Dictionary<object, List<TaskCompletionSource<Json>>> _waiters = new();
        private readonly Dictionary<long, Inbox> _inboxes = new();
        private readonly Stopwatch _clock = Stopwatch.StartNew();
        private long _nextNumber;
        private long _minHeight;
        private byte[]? _challenge;
        private TimeSpan _receiveTime;
        private TimeSpan? _probeTime;

        public Connection(Node node, ClientOptions options, Action<Node, Json> checkStatus)
        {
            (Node, _options, _checkStatus) = (node, options, checkStatus);
            _probeTime = options.ResponseTimeout;
            _ = RunAsync();
        }

        public Node Node { get; }

        /// <summary>Null until the connection is open.</summary>
        public long? Incarnation { get; private set; }

        /// <summary>Once it is set, every operation throws it.</summary>
        public MeterchainException? Error { get; private set; }

        public bool CanSubscribe => _inboxes.Count < MaxSubscriptionCount;

        public async Task WaitUntilOpenAsync(CancellationToken cancellation)
        {
            await _settled.Task.WaitUnlessCanceledAsync(cancellation);
            CheckOpen();
        }

        public void CheckOpen()
        {
            if (Error is not null) throw Error;
        }

        public void Close(MeterchainException error)
        {
            if (Error is not null) return;
            Error = error;
            _settled.TrySetResult(true);
            foreach (var waiter in _waiters.Values.SelectMany(waiters => waiters)) waiter.TrySetResult(Json.Null);
            foreach (Inbox inbox in _inboxes.Values) inbox.AddMessage(Json.Null, 0);
            _closing.Cancel();
        }

        public void RequireHeight(long height)
        {
            if (height <= _minHeight) return;
            _minHeight = height;
            SendJson(("type", "set_min_height"), ("height", height));
        }

        /// <summary>Gives the connection the limits of an account, unless it has tried that before.</summary>
        public void Authenticate(Signer signer)
        {
            if (_challenge is null) return;
            byte[] message = Binary.ComputeDigest("meterchain/socket/v1", _challenge, Codec.Name.Encode(signer.Account, "account").Bytes);
            _challenge = null;
            string authorization = Convert.ToBase64String(Signer.CreateAuthorization(signer.Keys[0], message));
            SendJson(("type", "authenticate"), ("account", signer.Account), ("authorization", authorization));
        }

        public Task<Json> RequestAsync(string path, string? body, CancellationToken cancellation)
        {
            long number = _nextNumber++;
            byte[] data = Binary.Utf8.GetBytes(Json.CreateObject(("type", "request"), ("request", number), ("path", path), ("body", body)).ToString());
            if (data.Length > MaxMessageBytes)
                throw new MeterchainException(
                    "request_too_large", $"the request to {path} has {data.Length} bytes, expected at most {MaxMessageBytes}; a call with MaxCpuUs needs no simulation");
            _output.Enqueue((data, WebSocketMessageType.Text));
            return WaitForAnswerAsync(number, cancellation);
        }

        public async Task<Json> SubmitAsync(SignedTransaction transaction, CancellationToken cancellation)
        {
            _output.Enqueue((transaction.Data, WebSocketMessageType.Binary));
            using var deadline = Tasks.CreateDeadline(TimeSpan.FromTicks(ResultTimeoutFactor * _options.ResponseTimeout.Ticks), cancellation);
            try
            {
                return await WaitForAnswerAsync(transaction.Id, deadline.Token);
            }
            catch (OperationCanceledException) when (!cancellation.IsCancellationRequested)
            {
                throw new MeterchainException("unreachable", $"{Node.Name} has not decided transaction {transaction.Id} in time");
            }
        }

        public Inbox Subscribe(Json request)
        {
            CheckOpen();
            var inbox = new Inbox(this, _nextNumber++);
            SendJson(request.Merge(Json.CreateObject(("subscription", inbox.Number))));
            return _inboxes[inbox.Number] = inbox;
        }

        public void Unsubscribe(Inbox inbox)
        {
            if (_inboxes.Remove(inbox.Number)) SendJson(("type", "unsubscribe"), ("subscription", inbox.Number));
        }

        private void SendJson(params (string, Json)[] fields) => SendJson(Json.CreateObject(fields));

        private void SendJson(Json message) => _output.Enqueue((Binary.Utf8.GetBytes(message.ToString()), WebSocketMessageType.Text));

        private void CloseAsUnreachable(string reason, Exception? cause = null) =>
            Close(new MeterchainException("unreachable", $"{Node.Name} has failed: {reason}", cause));

        private async Task<Json> WaitForAnswerAsync(object key, CancellationToken cancellation)
        {
            CheckOpen();
            if (!_waiters.TryGetValue(key, out var waiters)) _waiters[key] = waiters = new List<TaskCompletionSource<Json>>();
            var waiter = Tasks.CreateSource<Json>();
            waiters.Add(waiter);
            try
            {
                Json answer = await waiter.Task.WaitUnlessCanceledAsync(cancellation);
                return answer.IsNull ? throw Error! : answer;
            }
            finally
            {
                waiters.Remove(waiter);
                if (waiters.Count == 0) _waiters.Remove(key);
            }
        }

        private async Task RunAsync()
        {
            _ = CloseOnFailureAsync(WatchSilenceAsync);
            await CloseOnFailureAsync(async () =>
            {
                if (Node.Authorization is not null) _socket.Options.SetRequestHeader("Authorization", Node.Authorization);
                // The client's own probes replace unsolicited pongs.
                _socket.Options.KeepAliveInterval = TimeSpan.Zero;
                await _socket.ConnectAsync(Node.SocketUri, _closing.Token);
                _ = CloseOnFailureAsync(WriteMessagesAsync);
                await ReadMessagesAsync();
            });
            // A closing handshake would wait for a node that may be frozen.
            _socket.Dispose();
        }

        private async Task CloseOnFailureAsync(Func<Task> loop)
        {
            try
            {
                await loop();
            }
            catch (MeterchainException error)
            {
                Close(error);
            }
            catch (Exception cause)
            {
                CloseAsUnreachable(cause.GetBaseException().Message, cause);
            }
        }

        private async Task WriteMessagesAsync()
        {
            while (true)
            {
                (byte[] data, WebSocketMessageType type) = await _output.DequeueAsync(_closing.Token);
                await _socket.SendAsync(new ArraySegment<byte>(data), type, true, _closing.Token);
            }
        }

        private async Task ReadMessagesAsync()
        {
            var buffer = new byte[16 << 10];
            using var message = new MemoryStream();
            while (Error is null)
            {
                WebSocketReceiveResult result = await _socket.ReceiveAsync(new ArraySegment<byte>(buffer), _closing.Token);
                if (result.MessageType == WebSocketMessageType.Close) throw new IOException("the connection was closed");
                (_receiveTime, _probeTime) = (_clock.Elapsed, null);
                message.Write(buffer, 0, result.Count);
                if (!result.EndOfMessage || Error is not null) continue;
                HandleMessage(Json.Parse(Binary.Utf8.GetString(message.GetBuffer(), 0, (int)message.Length)), message.Length);
                message.SetLength(0);
            }
        }

        /// <summary>Asks a silent node for its status, and closes the connection if that gets no answer.</summary>
        private async Task WatchSilenceAsync()
        {
            long timeoutTicks = _options.ResponseTimeout.Ticks;
            while (true)
            {
                await Task.Delay(TimeSpan.FromTicks(timeoutTicks / 4), _closing.Token);
                TimeSpan now = _clock.Elapsed, timeout = TimeSpan.FromTicks(timeoutTicks * Node.TimeoutFactor);
                if (now - _probeTime > timeout)
                {
                    Node.TimeoutFactor = Math.Min(2 * Node.TimeoutFactor, MaxTimeoutFactor);
                    CloseAsUnreachable($"no answer within {timeout.TotalSeconds} s");
                }
                else if (_probeTime is null && _waiters.Count + _inboxes.Count > 0
                    && (now - _receiveTime).Ticks > timeoutTicks * (_waiters.Count > 0 ? 1 : IdleTimeoutFactor))
                {
                    _probeTime = now;
                    SendJson(("type", "get_status"));
                }
                else if (_probeTime is null && _waiters.Count + _inboxes.Count == 0 && Node.Connection != this)
                {
                    CloseAsUnreachable("the connection was replaced");
                }
            }
        }

        private void HandleMessage(Json message, long size)
        {
            string type = message["type"].GetString();
            if (type is "response" or "result" or "block" or "rows") Node.TimeoutFactor = 1;
            switch (type)
            {
                case "status":
                    HandleStatus(message);
                    break;
                case "closing":
                    var reason = new ApiException(message["error"]);
                    CloseAsUnreachable($"{reason.Code}: {reason.Message}", reason);
                    break;
                case "response":
                    ResolveWaiters(message["request"].GetInt64(), message, false);
                    break;
                case "result" when message["id"].IsString:
                    // A refusal concerns one copy, and does not end the wait for an earlier one.
                    ResolveWaiters(message["id"].GetString(), message, message["status"].GetString() == "refused");
                    break;
                case "subscribed" or "block" or "rows" or "rows_paused" or "unsubscribed":
                    QueueMessage(message, type == "subscribed" ? 0 : size);
                    break;
            }
        }

        private void HandleStatus(Json status)
        {
            _checkStatus(Node, status);
            if (!status["challenge"].IsNull)
            {
                _challenge = Binary.ParseHex(status["chain_id"].GetString() + status["challenge"].GetString());
                Incarnation = status["incarnation"].GetInt64();
                _settled.TrySetResult(true);
            }
            else if (!status["is_connected"].GetBoolean() && status["age_ms"].GetInt64() > MaxDisconnectedAgeMs)
            {
                CloseAsUnreachable("it is cut off from its peers");
            }
            foreach (Json position in status["subscriptions"].Items) QueueMessage(position.Merge(Json.CreateObject(("type", "subscribed"))), 0);
        }

        private void ResolveWaiters(object key, Json message, bool isForOne)
        {
            if (!_waiters.TryGetValue(key, out var waiters)) return;
            for (int i = waiters.Count - 1; i >= 0; i--)
                if (waiters[i].TrySetResult(message) && isForOne) return;
        }

        private void QueueMessage(Json message, long size)
        {
            if (!_inboxes.TryGetValue(message["subscription"].GetInt64(), out Inbox? inbox)) return;
            if (inbox.BufferedBytes > _options.FeedBufferBytes)
            {
                // The consumer resumes from its position once it has taken the buffered messages.
                Unsubscribe(inbox);
                (message, size) = (Json.Null, 0);
            }
            inbox.AddMessage(message, size);
        }
    }
}
