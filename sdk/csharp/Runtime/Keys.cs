using System;
using System.Collections.Generic;

namespace Meterchain
{
    /// <summary>An Ed25519 key, such as a <see cref="SecretKey"/>.</summary>
    public interface ISigningKey
    {
        /// <summary>64 hex digits.</summary>
        string PublicKey { get; }

        byte[] SignMessage(byte[] message);
    }

    public sealed class SecretKey : ISigningKey
    {
        private readonly byte[] _seed;
        private readonly byte[] _publicKey;

        internal SecretKey(byte[] seed)
        {
            _seed = seed;
            _publicKey = Ed25519.DerivePublicKey(seed);
            PublicKey = Binary.FormatHex(_publicKey);
        }

        public string PublicKey { get; }

        public static SecretKey Generate() => new(Binary.CreateRandomBytes(32));

        /// <summary>Reads the result of <see cref="ToHex"/>, or the content of a file from <c>meterchain key generate</c>.</summary>
        public static SecretKey FromHex(string text)
        {
            const string Message = "expected a secret key of 64 hex digits";
            try
            {
                byte[] seed = Binary.ParseHex(text.Trim());
                return seed.Length == 32 ? new SecretKey(seed) : throw new FormatException(Message);
            }
            catch (FormatException)
            {
                throw new MeterchainException("invalid_key", Message);
            }
        }

        public string ToHex() => Binary.FormatHex(_seed);

        public byte[] SignMessage(byte[] message) => Ed25519.SignMessage(_seed, _publicKey, message);
    }

    /// <summary>An account with one session key, or with as many full keys as its threshold.</summary>
    public sealed class Signer
    {
        internal static readonly byte[] Ed25519Scheme = { 1 };

        public Signer(string account, params ISigningKey[] keys)
        {
            Account = account;
            Keys = keys.Length > 0 ? keys : throw new ArgumentException("expected at least one key", nameof(keys));
        }

        public string Account { get; }
        public IReadOnlyList<ISigningKey> Keys { get; }

        internal static byte[] CreateAuthorization(ISigningKey key, byte[] message) =>
            Binary.Concat(Ed25519Scheme, Binary.ParseHex(key.PublicKey), key.SignMessage(message));
    }
}
