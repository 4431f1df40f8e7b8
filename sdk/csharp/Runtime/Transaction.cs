using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Runtime.CompilerServices;

namespace Meterchain
{
    /// <summary>
    /// A transaction of format 3; see <c>docs/reference/protocol.md</c>. Those with the same sender, calls,
    /// <see cref="ExpirySlot"/> and <see cref="Salt"/> have one id.
    /// </summary>
    public sealed class Transaction
    {
        internal const byte FormatVersion = 3;
        private const int MaxCallCount = 8;
        private static readonly Codec SponsorCodec = Codec.Option(Codec.Name);
        private static readonly Codec FingerprintCodec = Codec.Option(Codec.Bytes(8));

        public Transaction(string sender, IReadOnlyList<Call> calls) => (Sender, Calls) = (sender, CheckCallCount(calls));

        public string Sender { get; }
        public IReadOnlyList<Call> Calls { get; }
        public long MaxCpuUs { get; set; }
        public long ExpirySlot { get; set; }
        public long Incarnation { get; set; }
        public string? Sponsor { get; set; }
        public ulong Salt { get; set; } = BitConverter.ToUInt64(Binary.CreateRandomBytes(8), 0);

        /// <summary>Signs without contacting a node.</summary>
        public SignedTransaction Sign(string chainId, IReadOnlyList<ISigningKey> keys)
        {
            byte[] body = Encode(), digest = Binary.ComputeDigest("meterchain/transaction/v1", body);
            byte[] message = Binary.ComputeDigest("meterchain/authorization/v1", Binary.ParseHex(chainId), digest);
            byte[] authorizations = Binary.Concat(keys.Select(key => Signer.CreateAuthorization(key, message)).ToArray());
            return new SignedTransaction(Binary.Concat(body, Codec.U32.Encode(keys.Count).Bytes, authorizations));
        }

        internal static IReadOnlyList<Call> CheckCallCount(IReadOnlyList<Call> calls) =>
            calls.Count is >= 1 and <= MaxCallCount ? calls : throw new ArgumentException($"expected 1 to {MaxCallCount} calls, got {calls.Count}", nameof(calls));

        internal string ComputeIntent() => new SignedTransaction(Encode()).Intent;

        private byte[] Encode()
        {
            var parts = new List<byte[]> { new[] { FormatVersion }, Codec.Name.Encode(Sender, "sender").Bytes, new[] { (byte)Calls.Count } };
            foreach (Call call in Calls)
            {
                parts.Add(Codec.Name.Encode(call.Contract, "contract").Bytes);
                parts.Add(Codec.Name.Encode(call.Action, "action").Bytes);
                parts.Add(Codec.U32.Encode(call.Args.Length).Bytes);
                parts.Add(call.Args);
            }
            parts.Add(Codec.U64.Encode(ExpirySlot, nameof(ExpirySlot)).Bytes);
            parts.Add(Codec.U64.Encode(Salt).Bytes);
            parts.Add(Codec.U64.Encode(MaxCpuUs, nameof(MaxCpuUs)).Bytes);
            parts.Add(Codec.U32.Encode(Incarnation, nameof(Incarnation)).Bytes);
            parts.Add(SponsorCodec.Encode(Sponsor, nameof(Sponsor)).Bytes);
            parts.AddRange(Calls.Select(call => FingerprintCodec.Encode(call.Fingerprint is null ? null : Binary.ParseHex(call.Fingerprint)).Bytes));
            return Binary.Concat(parts.ToArray());
        }
    }

    /// <summary>Signed bytes, which run at most once, however often they are submitted.</summary>
    public sealed class SignedTransaction
    {
        private const int MaxByteCount = 576 * 1024;

        public SignedTransaction(byte[] data)
        {
            if (data.Length > MaxByteCount)
                throw new MeterchainException("malformed", $"the transaction has {data.Length} bytes, expected at most {MaxByteCount}");
            Data = data;
            using var stream = new MemoryStream(data);
            using var input = new BinaryReader(stream);
            void SkipBytes(long count) => stream.Seek(count, SeekOrigin.Current);
            try
            {
                if (input.ReadByte() != Transaction.FormatVersion) throw new IOException("the first byte is another version");
                SkipBytes(input.ReadByte());
                for (int callCount = input.ReadByte(); callCount > 0; callCount--)
                {
                    SkipBytes(input.ReadByte());
                    SkipBytes(input.ReadByte());
                    SkipBytes(input.ReadUInt32());
                }
                ExpirySlot = input.ReadInt64();
                Salt = input.ReadUInt64();
            }
            catch (Exception cause) when (cause is IOException or ArgumentOutOfRangeException)
            {
                throw new MeterchainException("malformed", "data is not a signed transaction of format 3", cause);
            }
            var identity = new byte[stream.Position];
            Array.Copy(data, identity, identity.Length);
            Intent = Convert.ToBase64String(identity, 0, identity.Length - 16);
            string hash = Binary.FormatHex(Binary.ComputeDigest("meterchain/transaction-id/v1", identity));
            Id = $"{ExpirySlot:x16}{hash.Substring(0, 48)}";
        }

        public byte[] Data { get; }
        public string Id { get; }
        public long ExpirySlot { get; }
        public ulong Salt { get; }

        /// <summary>The sender and the calls, which identical transactions share.</summary>
        internal string Intent { get; }

        /// <summary>
        /// Counts the submissions of this id that are running, or of which a node may hold a copy. Bytes from
        /// elsewhere may have been sent before.
        /// </summary>
        internal StrongBox<int> CopyCount { get; set; } = new(1);
    }
}
