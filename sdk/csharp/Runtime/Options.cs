using System;

namespace Meterchain
{
    public sealed class ClientOptions
    {
        /// <summary>Nodes of other chains are skipped. By default the first node decides.</summary>
        public string? ChainId { get; set; }

        /// <summary>Keeps undecided transactions across restarts. By default they are in memory.</summary>
        public string? OutboxDirectory { get; set; }

        /// <summary>How long a signed transaction is valid, at most 5 minutes.</summary>
        public TimeSpan Lifetime { get; set; } = TimeSpan.FromSeconds(60);

        /// <summary>How long a node may be silent before it is probed, and then left.</summary>
        public TimeSpan ResponseTimeout { get; set; } = TimeSpan.FromSeconds(1);

        /// <summary>How long a read is retried, and a transaction beyond its lifetime.</summary>
        public TimeSpan RetryTimeout { get; set; } = TimeSpan.FromSeconds(15);

        /// <summary>A feed with more unread data pauses until that is read.</summary>
        public long FeedBufferBytes { get; set; } = 16 << 20;

        internal ClientOptions CreateCheckedCopy()
        {
            if (Lifetime <= TimeSpan.Zero || Lifetime > TimeSpan.FromMinutes(5))
                throw new ArgumentException($"Lifetime: expected more than 0 and at most 5 minutes, got {Lifetime}");
            if (ResponseTimeout <= TimeSpan.Zero || RetryTimeout <= TimeSpan.Zero)
                throw new ArgumentException("expected a positive ResponseTimeout and RetryTimeout");
            return (ClientOptions)MemberwiseClone();
        }
    }

    public sealed class SendOptions
    {
        /// <summary>The account that pays in place of the sender.</summary>
        public string? Sponsor { get; set; }

        /// <summary>The largest bill to accept. By default a simulation chooses it.</summary>
        public long? MaxCpuUs { get; set; }
    }

    public sealed class SessionOptions
    {
        /// <summary>A stored key to renew. The default is a new one.</summary>
        public SecretKey? Key { get; set; }

        public TimeSpan Duration { get; set; } = TimeSpan.FromHours(1);

        /// <summary>The account that pays for adding the key.</summary>
        public string? Sponsor { get; set; }
    }

    public sealed class RowQuery
    {
        /// <summary>The leading parts of the keys, or all parts for one row.</summary>
        public object[]? Prefix { get; set; }

        public int? Limit { get; set; }

        /// <summary>Lists from the greatest key down.</summary>
        public bool Reverse { get; set; }
    }

    public class FeedOptions
    {
        /// <summary>The value of any topic field of an event, as in JSON but without quotes.</summary>
        public string? Topic { get; set; }

        /// <summary>The cursor of the last handled block.</summary>
        public string? After { get; set; }

        /// <summary>The first block. Without it and <see cref="After"/>, a feed starts at the next one.</summary>
        public long? FromHeight { get; set; }

        /// <summary>The last block. By default the feed does not end.</summary>
        public long? ToHeight { get; set; }
    }

    public sealed class BlockFeedOptions : FeedOptions
    {
        public string? Sender { get; set; }
        public string? Contract { get; set; }
        public string? Action { get; set; }
    }
}
