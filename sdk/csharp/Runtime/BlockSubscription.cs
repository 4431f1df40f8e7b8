using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Globalization;
using System.Linq;
using System.Text.RegularExpressions;
using System.Threading;
using System.Threading.Tasks;

namespace Meterchain
{
    /// <summary>The matching receipts or events of one final block.</summary>
    public sealed class Block<T>
    {
        internal Block(long height, string cursor, IReadOnlyList<T> items) => (Height, Cursor, Items) = (height, cursor, items);

        public long Height { get; }

        /// <summary>Pass it as <see cref="FeedOptions.After"/> to continue with the next block.</summary>
        public string Cursor { get; }

        public IReadOnlyList<T> Items { get; }
    }

    /// <summary>Receives each matching block once and in order.</summary>
    internal sealed class BlockSubscription : Subscription
    {
        private const double SlotDurationMs = 500;
        private const int MaxHeaderCount = 1_000;

        /// <summary>For the blocks that become final between two requests.</summary>
        private const int HeaderMargin = 20;

        private static readonly Regex CursorPattern = new(@"^(([0-9]{1,18})-[0-9]+-[0-9a-f]{64})@([0-9]{1,10})\z");

        private readonly Json _request;
        private readonly long _lastHeight;
        private long? _nextHeight;
        private long _firstSlot;

        /// <summary><c>HEIGHT-SLOT-ID</c> of the last block that has passed, and the incarnation in which it did.</summary>
        private (string Reference, long Incarnation)? _after;

        public BlockSubscription(Transport transport, Json filter, FeedOptions options) : base(transport)
        {
            _request = filter.Merge(Json.CreateObject(("type", "subscribe"), ("topic", options.Topic), ("to_height", options.ToHeight), ("skip_empty", true)));
            (_nextHeight, _lastHeight) = (options.FromHeight, options.ToHeight ?? long.MaxValue);
            if (options.After is null) return;
            Match match = CursorPattern.Match(options.After);
            if (!match.Success || options.FromHeight is not null)
                throw new ArgumentException($"After: expected a block's cursor and no FromHeight, got {options.After}", nameof(options));
            _after = (match.Groups[1].Value, long.Parse(match.Groups[3].Value, CultureInfo.InvariantCulture));
            _nextHeight = long.Parse(match.Groups[2].Value, CultureInfo.InvariantCulture) + 1;
        }

        /// <summary>Returns the next block in whose receipts <paramref name="selectItems"/> finds anything, or null at the end.</summary>
        public async Task<Block<T>?> ReceiveBlockAsync<T>(Func<Receipt, IEnumerable<T>> selectItems, CancellationToken cancellation)
        {
            if (_nextHeight is null) await FindStartAsync(cancellation);
            while (!(_nextHeight > _lastHeight) && await ReceiveMessageAsync(cancellation) is Json message)
            {
                Json block = message["block"];
                if (block.IsNull)
                {
                    long nextHeight = message["next_height"].GetInt64();
                    if (nextHeight < _nextHeight) continue;
                    _nextHeight = nextHeight;
                    if (message["after"].IsString) _after = (message["after"].GetString(), Incarnation);
                    continue;
                }
                string reference = $"{block["height"]}-{block["slot"]}-{block["id"].GetString()}";
                long height = block["height"].GetInt64();
                (_after, _nextHeight) = ((reference, Incarnation), height + 1);
                if (block["slot"].GetInt64() < _firstSlot) continue;
                List<T> items = block["transactions"].Items.SelectMany(receipt => selectItems(new Receipt(receipt))).ToList();
                if (items.Count > 0) return new Block<T>(height, $"{reference}@{Incarnation}", items);
            }
            return null;
        }

        protected override Json CreateRequest() => _request.Merge(_after is var (reference, incarnation)
            ? Json.CreateObject(("after", reference), ("incarnation", incarnation))
            : Json.CreateObject(("from_height", _nextHeight)));

        /// <summary>
        /// Starts at the next block if a node answers within half a slot. Otherwise it counts back, so that a node's failure
        /// hides no transaction that runs from now on.
        /// </summary>
        private async Task FindStartAsync(CancellationToken cancellation)
        {
            (Stopwatch clock, long incarnation, long seenHeight) = (Stopwatch.StartNew(), Transport.Incarnation, Transport.MinHeight);
            using var request = CancellationTokenSource.CreateLinkedTokenSource(cancellation, ClosingToken);
            try
            {
                Response head = await Transport.RequestAsync("/v1/chain", null, request.Token, hasTimeout: false);
                double elapsedSlots = clock.Elapsed.TotalMilliseconds / SlotDurationMs;
                // A transaction runs at most one slot after its block's time, and a slot has at most one block.
                long slotCount = elapsedSlots < 0.5 ? 0 : (long)elapsedSlots + 2;
                _nextHeight = Math.Max(head.Height - slotCount, head.Incarnation == incarnation ? seenHeight : 0) + 1;
                _firstSlot = head.Slot - slotCount + 1;
                if (_nextHeight > head.Height) return;
                // Slots without a block make that height too low, and nodes may lack it.
                string path = $"/v1/blocks?limit={Math.Min(slotCount + HeaderMargin, MaxHeaderCount)}";
                Json page = (await Transport.RequestAsync(path, null, request.Token, hasTimeout: false)).Body;
                foreach (Json block in page["blocks"].Items)
                {
                    (long height, long slot) = (block["height"].GetInt64(), block["slot"].GetInt64());
                    if (slot < _firstSlot) _nextHeight = Math.Max(_nextHeight.Value, height + 1);
                    // The blocks that this node lacks were then final at the start.
                    else if (height == page["first_height"].GetInt64() && slot <= _firstSlot + 1) _nextHeight = Math.Max(_nextHeight.Value, height);
                }
            }
            catch (OperationCanceledException) when (ClosingToken.IsCancellationRequested)
            {
                // The feed has ended.
            }
        }
    }
}
