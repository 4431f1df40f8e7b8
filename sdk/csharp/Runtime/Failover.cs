using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Meterchain
{
    /// <summary>One operation's way through the nodes. It pauses after each round of failures.</summary>
    internal sealed class Failover
    {
        private const long MinBackoffMs = 100;
        private const long MaxBackoffMs = 3_000;

        /// <summary>Clients that have failed together must not return together.</summary>
        private const double MaxJitter = 0.5;

        /// <summary>
        /// A URL can be a proxy, whose nodes differ in their history. If it picks one of three at random, this many
        /// connections miss a given node twice in a million times.
        /// </summary>
        private const int AttemptsPerUrl = 32;

        private readonly Transport _transport;
        private readonly Dictionary<Node, int> _permanentErrorCounts = new();
        private readonly List<long?> _requestedDelaysMs = new();
        private long _backoffMs = MinBackoffMs;
        private MeterchainException? _lastFailure;
        private Connection? _connection;

        public Failover(Transport transport) => (_transport, Node) = (transport, transport.CurrentNode);

        public Node Node { get; private set; }

        /// <summary>The last error with which a node of the chain has answered.</summary>
        public MeterchainException? LastAnswer { get; private set; }

        /// <summary>The failure that explains a timeout best.</summary>
        public MeterchainException Error => LastAnswer ?? _lastFailure ?? new MeterchainException("unreachable", $"{Node.Name} has not answered in time");

        /// <summary>Returns whether another node, or the same one soon, can answer differently.</summary>
        public static bool IsNodeSpecific(MeterchainException error) => error is ApiException { IsRetryable: true }
            ? error.Code != "allowance_exceeded"
            : IsPermanent(error) || error.Code is "unreachable" or "node_behind" or "node_stale" or "internal_error";

        public async Task<Connection> ConnectAsync(CancellationToken cancellation) => _connection = await _transport.ConnectAsync(Node, cancellation);

        /// <summary>Makes new operations open another connection. This one stays open while it is in use.</summary>
        public void ReplaceConnection()
        {
            if (Node.Connection == _connection) Node.Connection = null;
        }

        public void ResetBackoff()
        {
            _permanentErrorCounts.Clear();
            _requestedDelaysMs.Clear();
            _backoffMs = MinBackoffMs;
        }

        /// <summary>Throws <see cref="Error"/> if every node would repeat its own.</summary>
        public async Task SelectNextNodeAsync(MeterchainException error, CancellationToken cancellation)
        {
            List<Node> nodes = _transport.Nodes;
            _lastFailure = error;
            if (error.Code is not ("unreachable" or "wrong_chain")) LastAnswer = error;
            if (IsPermanent(error)) _permanentErrorCounts[Node] = CountPermanentErrors(Node) + (error is ApiException ? 1 : AttemptsPerUrl);
            if (nodes.All(node => CountPermanentErrors(node) >= AttemptsPerUrl)) throw Error;
            bool mayHaveOtherNode = IsPermanent(error) && CountPermanentErrors(Node) < AttemptsPerUrl;
            if (mayHaveOtherNode) ReplaceConnection();
            Node nextNode = nodes[(nodes.IndexOf(Node) + 1) % nodes.Count];
            if (_transport.CurrentNode == Node) _transport.CurrentNode = nextNode;
            Node = nextNode;
            if (mayHaveOtherNode) return;
            _requestedDelaysMs.Add((error as ApiException)?.Details["retry_after_ms"] is { IsNull: false } requested ? requested.GetInt64() : null);
            if (_requestedDelaysMs.Count < nodes.Count) return;
            long delayMs = Math.Max(_backoffMs, _requestedDelaysMs.Min() ?? 0);
            _requestedDelaysMs.Clear();
            _backoffMs = Math.Min(2 * delayMs, MaxBackoffMs);
            await Task.Delay(TimeSpan.FromMilliseconds(delayMs * (1 + MaxJitter * _transport.Random.NextDouble())), cancellation);
        }

        private int CountPermanentErrors(Node node) => _permanentErrorCounts.TryGetValue(node, out int count) ? count : 0;

        private static bool IsPermanent(MeterchainException error) => error.Code is "history_unavailable" or "state_unavailable" or "wrong_chain";
    }
}
