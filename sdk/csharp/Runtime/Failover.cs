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

        private readonly Transport _transport;
        private readonly HashSet<Node> _exhaustedNodes = new();
        private readonly List<long?> _requestedDelaysMs = new();
        private long _backoffMs = MinBackoffMs;
        private MeterchainException? _lastFailure;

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

        public void ResetBackoff()
        {
            _exhaustedNodes.Clear();
            _requestedDelaysMs.Clear();
            _backoffMs = MinBackoffMs;
        }

        /// <summary>Throws <see cref="Error"/> if every node would repeat its own.</summary>
        public async Task SelectNextNodeAsync(MeterchainException error, CancellationToken cancellation)
        {
            List<Node> nodes = _transport.Nodes;
            _lastFailure = error;
            if (error.Code is not ("unreachable" or "wrong_chain")) LastAnswer = error;
            if (IsPermanent(error)) _exhaustedNodes.Add(Node);
            if (_exhaustedNodes.Count == nodes.Count) throw Error;
            Node nextNode = nodes[(nodes.IndexOf(Node) + 1) % nodes.Count];
            if (_transport.CurrentNode == Node) _transport.CurrentNode = nextNode;
            Node = nextNode;
            _requestedDelaysMs.Add((error as ApiException)?.Details["retry_after_ms"] is { IsNull: false } requested ? requested.GetInt64() : null);
            if (_requestedDelaysMs.Count < nodes.Count) return;
            long delayMs = Math.Max(_backoffMs, _requestedDelaysMs.Min() ?? 0);
            _requestedDelaysMs.Clear();
            _backoffMs = Math.Min(2 * delayMs, MaxBackoffMs);
            await Task.Delay(TimeSpan.FromMilliseconds(delayMs * (1 + MaxJitter * _transport.Random.NextDouble())), cancellation);
        }

        private static bool IsPermanent(MeterchainException error) => error.Code is "history_unavailable" or "state_unavailable" or "wrong_chain";
    }
}
