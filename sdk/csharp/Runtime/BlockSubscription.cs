using System;
using System.Collections.Generic;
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
        private static readonly Regex CursorPattern = new(@"^(([0-9]{1,18})-[0-9]+-[0-9a-f]{64})@([0-9]{1,10})\z");

        private readonly Json _request;
        private readonly long _lastHeight;
        private long? _nextHeight;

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
                List<T> items = block["transactions"].Items.SelectMany(receipt => selectItems(new Receipt(receipt))).ToList();
                if (items.Count > 0) return new Block<T>(height, $"{reference}@{Incarnation}", items);
            }
            return null;
        }

        protected override Json CreateRequest() => _request.Merge(_after is var (reference, incarnation)
            ? Json.CreateObject(("after", reference), ("incarnation", incarnation))
            : Json.CreateObject(("from_height", _nextHeight)));
    }
}
