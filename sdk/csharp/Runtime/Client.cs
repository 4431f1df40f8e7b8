using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Meterchain
{
    public sealed class CallResult<T>
    {
        internal CallResult(T value, Receipt receipt) => (Value, Receipt) = (value, receipt);

        public T Value { get; }
        public Receipt Receipt { get; }
    }

    /// <summary>The client of one chain. Any thread may call it. See <c>docs/guide/csharp.md</c>.</summary>
    public sealed class Client : IDisposable
    {
        private const int SlotsPerSecond = 2;
        private const int MinProtocolVersion = 5;

        private readonly Transport _transport;
        private readonly Outbox _outbox;

        /// <summary>Does not connect. The first of <paramref name="urls"/> is used until it fails.</summary>
        public Client(IEnumerable<string> urls, ClientOptions? options = null)
        {
            _transport = new Transport(urls, (options ?? new ClientOptions()).CreateCheckedCopy());
            _outbox = new Outbox(_transport);
        }

        /// <summary>Closes the connections. A running call fails, and its transaction stays in the outbox if it may run.</summary>
        public void Dispose() => _transport.RunAsync(() =>
        {
            _transport.Close();
            _outbox.Dispose();
        }).Wait();

        /// <summary>Returns the HTTP API's answer to a GET of <paramref name="path"/>, or with <paramref name="body"/> to a POST.</summary>
        public Task<Json> RequestJsonAsync(string path, Json? body = null, CancellationToken cancellation = default) =>
            _transport.RunAsync(async () => (await _transport.RequestAsync(path, body, cancellation)).Body);

        public Task<string> GetChainIdAsync(CancellationToken cancellation = default) =>
            _transport.RunAsync(async () => _transport.ChainId ?? (await RequestChainAsync(cancellation)).Body["chain_id"].GetString());

        /// <summary>Returns <paramref name="account"/> with its publicly known key. Throws <c>not_a_devnet</c> on other chains.</summary>
        public Task<Signer> GetDevnetSignerAsync(string account, CancellationToken cancellation = default) =>
            _transport.RunAsync(async () => (await RequestChainAsync(cancellation)).Body["is_devnet"].GetBoolean()
                ? new Signer(account, new SecretKey(Binary.ComputeDigest($"meterchain/devnet/{account}")))
                : throw new MeterchainException("not_a_devnet", "only the keys of a devnet can be derived"));

        /// <summary>Adds a key that can sign only <paramref name="calls"/>: each <c>contract</c> or <c>contract:action</c>.</summary>
        public Task<Signer> CreateSessionAsync(Signer owner, IReadOnlyList<string> calls, SessionOptions? options = null, CancellationToken cancellation = default) =>
            _transport.RunAsync(async () =>
            {
                options ??= new SessionOptions();
                if (options.Duration <= TimeSpan.Zero) throw new ArgumentException($"Duration: expected a positive time, got {options.Duration}", nameof(options));
                SecretKey key = options.Key ?? SecretKey.Generate();
                long slot = (await RequestChainAsync(cancellation)).Slot;
                Call call = SystemCalls.CreateAddSessionCall(key.PublicKey, calls, slot + CountSlots(options.Duration), slot);
                await SendCallsAsync(owner, new[] { call }, new SendOptions { Sponsor = options.Sponsor }, cancellation);
                return new Signer(owner.Account, key);
            });

        /// <summary>Removes a session key or a full key from the account of <paramref name="owner"/>.</summary>
        public Task<Receipt> RemoveKeyAsync(Signer owner, string publicKey, SendOptions? options = null, CancellationToken cancellation = default) =>
            _transport.RunAsync(async () =>
            {
                Call call = SystemCalls.CreateRemoveKeyCall(publicKey, (await RequestChainAsync(cancellation)).Slot);
                return await SendCallsAsync(owner, new[] { call }, options, cancellation);
            });

        /// <summary>Like <see cref="SendCallsAsync"/> for one call, whose return value it decodes.</summary>
        public Task<CallResult<T>> SendCallAsync<T>(Signer signer, Call<T> call, SendOptions? options = null, CancellationToken cancellation = default) =>
            _transport.RunAsync(async () =>
            {
                Receipt receipt = await SendCallsAsync(signer, new[] { call }, options, cancellation);
                try
                {
                    return new CallResult<T>(call.GetReturnValue(receipt), receipt);
                }
                catch (AbiException cause)
                {
                    throw new UndecodableResultException(receipt, cause);
                }
            });

        /// <summary>Signs and submits one transaction, unless an identical one is pending.</summary>
        public Task<Receipt> SendCallsAsync(Signer signer, IReadOnlyList<Call> calls, SendOptions? options = null, CancellationToken cancellation = default) =>
            _transport.RunAsync(async () =>
            {
                _outbox.CheckIntent(await GetChainIdAsync(cancellation), new Transaction(signer.Account, calls).ComputeIntent());
                return await SubmitTransactionAsync(await SignCallsAsync(signer, calls, options, null, cancellation), null, cancellation);
            });

        /// <summary>Signs without sending. The result has the id of <paramref name="replaces"/>, if given, so at most one of the two runs.</summary>
        public Task<SignedTransaction> SignCallsAsync(
            Signer signer, IReadOnlyList<Call> calls, SendOptions? options = null, SignedTransaction? replaces = null, CancellationToken cancellation = default) =>
            _transport.RunAsync(async () =>
            {
                var transaction = new Transaction(signer.Account, calls) { Sponsor = options?.Sponsor };
                _transport.Signer = signer;
                Response response = await (options?.MaxCpuUs is null
                    ? RequestSimulationAsync(signer.Account, calls, transaction.Sponsor, cancellation)
                    : RequestChainAsync(cancellation));
                if (response.ProtocolVersion < MinProtocolVersion)
                    throw new MeterchainException("unsupported_version", $"the chain has protocol version {response.ProtocolVersion}, expected 5 or later");
                transaction.MaxCpuUs = options?.MaxCpuUs ?? GetSuggestedLimit(new Receipt(response.Body));
                transaction.Incarnation = response.Incarnation;
                transaction.ExpirySlot = replaces?.ExpirySlot ?? response.Slot + CountSlots(_transport.Options.Lifetime);
                transaction.Salt = replaces?.Salt ?? transaction.Salt;
                SignedTransaction signed = transaction.Sign(_transport.ChainId!, signer.Keys);
                if (replaces is not null && signed.Id != replaces.Id)
                    throw new ArgumentException($"transaction {replaces.Id} has another sender or other calls", nameof(replaces));
                signed.CopyCount = replaces?.CopyCount ?? new(0);
                return signed;
            });

        /// <summary>Returns the final receipt if <paramref name="transaction"/> was executed. Calling it again is safe.</summary>
        public Task<Receipt> SubmitTransactionAsync(SignedTransaction transaction, TimeSpan? timeout = null, CancellationToken cancellation = default) =>
            _transport.RunAsync(async () =>
            {
                string chainId;
                try
                {
                    chainId = await GetChainIdAsync(cancellation);
                }
                catch (MeterchainException cause)
                {
                    throw new UnknownOutcomeException(transaction, cause);
                }
                timeout ??= _transport.Options.Lifetime + _transport.Options.RetryTimeout;
                Receipt receipt = await _outbox.SubmitAsync(chainId, transaction, timeout.Value, cancellation);
                return receipt.IsExecuted ? receipt : throw new ExecutionException(receipt, isFinal: true);
            });

        /// <summary>Returns the transactions whose call ended without their outcome. Submit each again.</summary>
        public Task<List<SignedTransaction>> ListPendingTransactionsAsync(CancellationToken cancellation = default) =>
            _transport.RunAsync(async () => _outbox.ListPending(await GetChainIdAsync(cancellation)));

        /// <summary>Allows identical calls again, although the pending <paramref name="transaction"/> may have run.</summary>
        public Task DiscardTransactionAsync(SignedTransaction transaction, CancellationToken cancellation = default) =>
            _transport.RunAsync(async () =>
            {
                _outbox.Remove(await GetChainIdAsync(cancellation), transaction);
                return default(Unit);
            });

        /// <summary>Returns the receipt that <paramref name="calls"/> would have, whatever its outcome, and stores nothing.</summary>
        public Task<Receipt> SimulateCallsAsync(string sender, IReadOnlyList<Call> calls, string? sponsor = null, CancellationToken cancellation = default) =>
            _transport.RunAsync(async () => new Receipt((await RequestSimulationAsync(sender, calls, sponsor, cancellation)).Body));

        /// <summary>Returns the value of a view, which needs no sender and costs nothing.</summary>
        public Task<T> CallViewAsync<T>(Call<T> call, CancellationToken cancellation = default) =>
            _transport.RunAsync(async () =>
            {
                var receipt = new Receipt((await RequestSimulationAsync(null, new[] { call }, null, cancellation)).Body);
                return receipt.IsExecuted ? call.GetReturnValue(receipt) : throw new ExecutionException(receipt, isFinal: false);
            });

        /// <summary>Returns the row, or null if it does not exist.</summary>
        public Task<Row<TKey, TValue>?> GetRowAsync<TKey, TValue>(Table<TKey, TValue> table, TKey key, long? height = null, CancellationToken cancellation = default) =>
            _transport.RunAsync<Row<TKey, TValue>?>(async () =>
            {
                string path = $"{table.RowsPath}/{Uri.EscapeDataString(table.FormatKey(key).ToString())}" + (height is null ? "" : $"?height={height}");
                try
                {
                    return table.ParseRow((await _transport.RequestAsync(path, null, cancellation)).Body);
                }
                catch (ApiException error) when (error.Code == "unknown_row")
                {
                    return null;
                }
            });

        /// <summary>Lists the rows of a query, all as of one block.</summary>
        public Feed<Row<TKey, TValue>> ScanRows<TKey, TValue>(
            Table<TKey, TValue> table, RowQuery? query = null, long? height = null, CancellationToken cancellation = default)
        {
            var scan = new RowScan<TKey, TValue>(_transport, table, query ?? new RowQuery(), height);
            return new(_transport, () => scan.ReadRowAsync(cancellation), () => { });
        }

        /// <summary>Yields the rows of a query, and again after each block that changes them.</summary>
        public Feed<RowView<TKey, TValue>> WatchRows<TKey, TValue>(Table<TKey, TValue> table, RowQuery? query = null, CancellationToken cancellation = default)
        {
            var subscription = new RowSubscription<TKey, TValue>(_transport, table, query ?? new RowQuery());
            return new(_transport, () => subscription.ReceiveViewAsync(cancellation), subscription.Close);
        }

        /// <summary>Yields each block that has such events, once and in order.</summary>
        public Feed<Block<T>> SubscribeEvents<T>(Event<T> eventType, FeedOptions? options = null, CancellationToken cancellation = default)
        {
            Json filter = Json.CreateObject(("contract", eventType.Contract), ("event", eventType.Name), ("events", "matching"));
            var subscription = new BlockSubscription(_transport, filter, options ?? new FeedOptions());
            return new(_transport, () => subscription.ReceiveBlockAsync(eventType.GetEvents, cancellation), subscription.Close);
        }

        /// <summary>Yields each block with matching receipts, once and in order.</summary>
        public Feed<Block<Receipt>> SubscribeBlocks(BlockFeedOptions? options = null, CancellationToken cancellation = default)
        {
            options ??= new BlockFeedOptions();
            Json filter = Json.CreateObject(("sender", options.Sender), ("contract", options.Contract), ("action", options.Action));
            var subscription = new BlockSubscription(_transport, filter, options);
            return new(_transport, () => subscription.ReceiveBlockAsync(receipt => new[] { receipt }, cancellation), subscription.Close);
        }

        private static long CountSlots(TimeSpan duration) => (long)Math.Ceiling(duration.TotalSeconds * SlotsPerSecond);

        private static long GetSuggestedLimit(Receipt simulation)
        {
            // The real draw differs from the simulated one, so a failure after it predicts nothing.
            bool dependsOnDraw = simulation.Json["warnings"].Items.Any(warning => warning["code"].GetString() == "failure_after_draw");
            return simulation.IsExecuted || dependsOnDraw
                ? simulation.Json["suggested_max_cpu_us"].GetInt64()
                : throw new ExecutionException(simulation, isFinal: false);
        }

        private Task<Response> RequestChainAsync(CancellationToken cancellation) => _transport.RequestAsync("/v1/chain", null, cancellation);

        private Task<Response> RequestSimulationAsync(string? sender, IReadOnlyList<Call> calls, string? sponsor, CancellationToken cancellation)
        {
            Json leadingCalls = Json.CreateArray(Transaction.CheckCallCount(calls).Take(calls.Count - 1).Select(call => call.ToJson()));
            Json body = calls[calls.Count - 1].ToJson().Merge(Json.CreateObject(("sender", sender), ("sponsor", sponsor), ("leading_calls", leadingCalls)));
            return _transport.RequestAsync("/v1/simulate", body, cancellation);
        }
    }
}
