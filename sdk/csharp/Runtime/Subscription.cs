using System;
using System.Threading;
using System.Threading.Tasks;

namespace Meterchain
{
    /// <summary>A sequence for <c>await foreach</c>, or for <see cref="MoveNextAsync"/> and then <see cref="DisposeAsync"/>. It can be read once.</summary>
    public sealed class Feed<T> where T : class
    {
        private readonly Transport _transport;
        private readonly Func<Task<T?>> _receive;
        private readonly Action _close;
        private T? _current;
        private bool _hasEnded;

        /// <summary><paramref name="receive"/> returns null at the end.</summary>
        internal Feed(Transport transport, Func<Task<T?>> receive, Action close) => (_transport, _receive, _close) = (transport, receive, close);

        public T Current => _current ?? throw new InvalidOperationException("expected a call of MoveNextAsync that returned true");

        public Feed<T> GetAsyncEnumerator() => this;

        public Task<bool> MoveNextAsync() => _transport.RunAsync(async () =>
        {
            _current = null;
            try
            {
                if (!_hasEnded) _current = await _receive();
                return _current is not null;
            }
            finally
            {
                // After an exception, the next item would follow a gap.
                if (_current is null) Close();
            }
        });

        public Task DisposeAsync() => _transport.RunAsync(Close);

        private void Close()
        {
            _hasEnded = true;
            _close();
        }
    }

    /// <summary>A subscription that moves to another node after each failure.</summary>
#pragma warning disable CA1001 // A CancellationTokenSource without a timer needs no disposal.
    internal abstract class Subscription
#pragma warning restore CA1001
    {
        private readonly Transport _transport;
        private readonly CancellationTokenSource _closing = new();
        private Failover? _failover;
        private Inbox? _inbox;

        protected Subscription(Transport transport) => _transport = transport;

        protected Transport Transport => _transport;
        protected CancellationToken ClosingToken => _closing.Token;

        /// <summary>The incarnation of the last message.</summary>
        protected long Incarnation { get; private set; }

        public void Close()
        {
            _closing.Cancel();
            _inbox?.AddMessage(Json.Null, 0);
            Unsubscribe();
        }

        /// <summary>Returns the message that subscribes at the present position.</summary>
        protected abstract Json CreateRequest();

        /// <summary>Returns null once the subscription has ended.</summary>
        protected async Task<Json?> ReceiveMessageAsync(CancellationToken cancellation)
        {
            _failover ??= new Failover(_transport);
            while (!_closing.IsCancellationRequested)
            {
                try
                {
                    while (_inbox is null)
                    {
                        Connection connection = await _failover.ConnectAsync(cancellation);
                        if (connection.CanSubscribe) _inbox = connection.Subscribe(CreateRequest());
                        else _failover.ReplaceConnection();
                    }
                    Inbox inbox = _inbox;
                    if (_closing.IsCancellationRequested) break;
                    Json message = await inbox.ReceiveMessageAsync(cancellation);
                    if (message.IsNull)
                    {
                        inbox.Connection.CheckOpen();
                        Unsubscribe();
                        continue;
                    }
                    string type = message["type"].GetString();
                    if (type == "unsubscribed") return message["error"].IsNull ? null : throw new ApiException(message["error"]);
                    if (type == "rows") _transport.AcceptIncarnation(_failover.Node, message["incarnation"].GetInt64());
                    Json height = (type == "block" ? message["block"] : message)["height"];
                    _transport.AcceptHeight(inbox.Connection, height.IsNull ? 0 : height.GetInt64());
                    if (type != "subscribed") _failover.ResetBackoff();
                    Incarnation = inbox.Connection.Incarnation!.Value;
                    return message;
                }
                catch (MeterchainException error) when (Failover.IsNodeSpecific(error))
                {
                    bool wasSubscribed = _inbox is not null;
                    Unsubscribe();
                    // The idle feeds of a failed node would delay those who wait for a receipt.
                    if (wasSubscribed && error.Code == "unreachable")
                        await Task.Delay(TimeSpan.FromTicks((long)(_transport.Options.ResponseTimeout.Ticks * _transport.Random.NextDouble())), cancellation);
                    await _failover.SelectNextNodeAsync(error, cancellation);
                }
            }
            return null;
        }

        private void Unsubscribe()
        {
            _inbox?.Connection.Unsubscribe(_inbox);
            _inbox = null;
        }
    }
}
