using System;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Meterchain
{
    internal sealed class Response
    {
        public Response(Json body, Json headers) => (Body, Headers) = (body, headers);

        public Json Body { get; }
        public Json Headers { get; }
        public long Height => ParseHeader("meterchain-height");
        public long Slot => ParseHeader("meterchain-slot");
        public long Incarnation => ParseHeader("meterchain-incarnation");
        public long ProtocolVersion => ParseHeader("meterchain-protocol-version");

        private long ParseHeader(string name) => long.Parse(Headers[name].GetString(), CultureInfo.InvariantCulture);
    }

    /// <summary>The nodes of one chain, what the client has seen of it, and reads that fail over.</summary>
    internal sealed class Transport
    {
        private readonly TaskScheduler _scheduler = new ConcurrentExclusiveSchedulerPair().ExclusiveScheduler;
        private readonly List<Connection> _connections = new();
        private MeterchainException? _closingError;

        public Transport(IEnumerable<string> urls, ClientOptions options)
        {
            Nodes = urls.Select(url => new Node(url)).ToList();
            CurrentNode = Nodes.FirstOrDefault() ?? throw new ArgumentException("expected at least one URL", nameof(urls));
            Options = options;
            ChainId = options.ChainId?.Trim().ToLowerInvariant();
        }

        public List<Node> Nodes { get; }
        public Node CurrentNode { get; set; }
        public ClientOptions Options { get; }
        public string? ChainId { get; private set; }
        public long Incarnation { get; private set; }
        public long MinHeight { get; private set; }
        public Signer? Signer { get; set; }
        public Random Random { get; } = new();

        /// <summary>
        /// Runs <paramref name="operation"/> on the client's scheduler, which runs one step at a time. So the state needs
        /// no locks, and no work is done on an engine's main thread. The awaits of this library must stay on it.
        /// </summary>
        public Task<T> RunAsync<T>(Func<Task<T>> operation) =>
            Task.Factory.StartNew(operation, CancellationToken.None, TaskCreationOptions.DenyChildAttach, _scheduler).Unwrap();

        public Task RunAsync(Action operation) => Task.Factory.StartNew(operation, CancellationToken.None, TaskCreationOptions.DenyChildAttach, _scheduler);

        public void Close()
        {
            _closingError = new MeterchainException("client_closed", "the client is closed");
            foreach (Connection connection in _connections) connection.Close(_closingError);
        }

        public async Task<Connection> ConnectAsync(Node node, CancellationToken cancellation)
        {
            cancellation.ThrowIfCancellationRequested();
            if (_closingError is not null) throw _closingError;
            if (node.Connection is not { Error: null } connection)
            {
                node.Connection = connection = new Connection(node, Options, CheckStatus);
                _connections.RemoveAll(other => other.Error is not null);
                _connections.Add(connection);
            }
            await connection.WaitUntilOpenAsync(cancellation);
            if (Signer is not null) connection.Authenticate(Signer);
            connection.RequireHeight(MinHeight);
            return connection;
        }

        /// <summary>Keeps later reads from being older than <paramref name="height"/>. Throws if a recovery has intervened.</summary>
        public void AcceptHeight(Connection connection, long height)
        {
            if (connection.Incarnation != Incarnation) throw CreateRecoveryError(connection.Node);
            MinHeight = Math.Max(MinHeight, height);
        }

        /// <summary>A higher <paramref name="incarnation"/> discards the heights and the connections of the previous one.</summary>
        public void AcceptIncarnation(Node source, long incarnation)
        {
            if (incarnation < Incarnation) throw CreateRecoveryError(source);
            if (incarnation == Incarnation) return;
            (Incarnation, MinHeight) = (incarnation, 0);
            foreach (Connection connection in _connections.Where(connection => connection.Incarnation is not null))
                connection.Close(CreateRecoveryError(connection.Node));
        }

        /// <summary>Repeats a GET, or with <paramref name="body"/> a POST, until the answer does not depend on the node.</summary>
        public async Task<Response> RequestAsync(string path, Json? body, CancellationToken cancellation, bool hasTimeout = true)
        {
            var failover = new Failover(this);
            using var deadline = Tasks.CreateDeadline(hasTimeout ? Options.RetryTimeout : Timeout.InfiniteTimeSpan, cancellation);
            try
            {
                while (true)
                {
                    try
                    {
                        return await RequestNodeAsync(await failover.ConnectAsync(deadline.Token), path, body?.ToString(), deadline.Token);
                    }
                    catch (MeterchainException error) when (Failover.IsNodeSpecific(error))
                    {
                        await failover.SelectNextNodeAsync(error, deadline.Token);
                    }
                }
            }
            catch (OperationCanceledException) when (!cancellation.IsCancellationRequested)
            {
                throw failover.Error;
            }
        }

        private async Task<Response> RequestNodeAsync(Connection connection, string path, string? body, CancellationToken cancellation)
        {
            Node node = connection.Node;
            long minHeight = MinHeight;
            Json message = await connection.RequestAsync(path, body, cancellation);
            var response = new Response(Json.Parse(message["body"].GetString()), message["headers"]);
            ApiException? error = message["status"].GetInt64() >= 400 ? new ApiException(response.Body["error"]) : null;
            if (error is not null && (Failover.IsNodeSpecific(error) || response.Headers["meterchain-height"].IsNull)) throw error;
            AcceptIncarnation(node, response.Incarnation);
            if (response.Headers["meterchain-stale"].GetString() == "true")
                throw new MeterchainException("node_stale", $"{node.Name} is stale at height {response.Height}");
            if (response.Height < minHeight)
                throw new MeterchainException("node_behind", $"{node.Name} is at height {response.Height}, expected at least {minHeight}");
            AcceptHeight(connection, response.Height);
            return error is null ? response : throw error;
        }

        private void CheckStatus(Node node, Json status)
        {
            string chainId = status["chain_id"].GetString();
            if (chainId != (ChainId ??= chainId)) throw new MeterchainException("wrong_chain", $"{node.Name} is on chain {chainId}, expected {ChainId}");
            AcceptIncarnation(node, status["incarnation"].GetInt64());
        }

        private MeterchainException CreateRecoveryError(Node node) =>
            new("node_stale", $"the answer of {node.Name} precedes the recovery of incarnation {Incarnation}");
    }
}
