using System;
using System.Linq;
using System.Security.Cryptography;
using static Meterchain.Field25519;

namespace Meterchain
{
    /// <summary>
    /// Key derivation and signing as in RFC 8032, section 5.1, which .NET Standard lacks. No branch or index depends
    /// on a secret.
    /// </summary>
    internal static class Ed25519
    {
        private const int WindowCount = 64;
        private const int WindowSize = 16;

        /// <summary>The order of the base point, in little-endian 32-bit words.</summary>
        private static readonly long[] Order = { 0x5cf5d3ed, 0x5812631a, 0xa2f79cd6, 0x14def9de, 0, 0, 0, 0x10000000 };
        private static readonly long[] CurveConstant = ParseElement("52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3");
        private static readonly long[] BaseX = ParseElement("216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a");
        private static readonly long[] BaseY = ParseElement("6666666666666666666666666666666666666666666666666666666666666658");

        /// <summary>Entry <c>16 * i + j</c> is the base point times <c>j * 16^i</c>, as an addend.</summary>
        private static readonly long[][][] BaseMultiples = ComputeBaseMultiples();

        public static byte[] DerivePublicKey(byte[] seed) => MultiplyBase(ExpandSeed(seed));

        public static byte[] SignMessage(byte[] seed, byte[] publicKey, byte[] message)
        {
            byte[] expanded = ExpandSeed(seed);
            byte[] nonce = ReduceScalar(HashParts(expanded.Skip(32).ToArray(), message));
            byte[] commitment = MultiplyBase(nonce);
            byte[] challenge = ReduceScalar(HashParts(commitment, publicKey, message));
            // challenge * scalar + nonce is below 2^509.
            var sums = new int[64];
            for (int i = 0; i < 32; i++)
            {
                sums[i] += nonce[i];
                for (int j = 0; j < 32; j++) sums[i + j] += challenge[i] * expanded[j];
            }
            var product = new byte[64];
            for (int i = 0, carry = 0; i < 64; i++, carry >>= 8)
            {
                carry += sums[i];
                product[i] = (byte)(carry & 0xff);
            }
            return Binary.Concat(commitment, ReduceScalar(product));
        }

        /// <summary>Returns the secret scalar, followed by the prefix of the nonces.</summary>
        private static byte[] ExpandSeed(byte[] seed)
        {
            byte[] expanded = HashParts(seed);
            expanded[0] &= 0xf8;
            expanded[31] = (byte)((expanded[31] & 0x7f) | 0x40);
            return expanded;
        }

        private static byte[] HashParts(params byte[][] parts)
        {
            using var hash = SHA512.Create();
            return hash.ComputeHash(Binary.Concat(parts));
        }

        /// <summary>Returns 64 little-endian bytes modulo the order, by long division with masked subtractions.</summary>
        private static byte[] ReduceScalar(byte[] bytes)
        {
            long[] remainder = new long[Order.Length], difference = new long[Order.Length];
            for (int position = 511; position >= 0; position--)
            {
                long carry = (bytes[position >> 3] >> (position & 7)) & 1, borrow = 0;
                for (int i = 0; i < Order.Length; i++)
                {
                    long doubled = 2 * remainder[i] + carry;
                    remainder[i] = doubled & 0xffffffff;
                    carry = doubled >> 32;
                    long word = remainder[i] - Order[i] + borrow;
                    difference[i] = word & 0xffffffff;
                    borrow = word >> 32;
                }
                // borrow is -1 if the remainder is below the order, and otherwise 0.
                for (int i = 0; i < Order.Length; i++) remainder[i] = (remainder[i] & borrow) | (difference[i] & ~borrow);
            }
            var result = new byte[32];
            for (int i = 0; i < result.Length; i++) result[i] = (byte)((remainder[i >> 2] >> (8 * (i & 3))) & 0xff);
            return result;
        }

        /// <summary>Returns the encoding of the base point times the first 32 bytes of <paramref name="scalar"/>.</summary>
        private static byte[] MultiplyBase(byte[] scalar)
        {
            var sum = new Point();
            long[][] addend = { Create(), Create(), Create(), Create() };
            for (int window = 0; window < WindowCount; window++)
            {
                int digit = (scalar[window >> 1] >> (4 * (window & 1))) & 0xf;
                for (int part = 0; part < addend.Length; part++)
                {
                    long[] selected = addend[part];
                    Array.Clear(selected, 0, LimbCount);
                    for (int candidate = 0; candidate < WindowSize; candidate++)
                    {
                        long mask = ((candidate ^ digit) - 1) >> 31;
                        long[] limbs = BaseMultiples[WindowSize * window + candidate][part];
                        for (int i = 0; i < LimbCount; i++) selected[i] |= limbs[i] & mask;
                    }
                }
                sum.AddPoint(addend);
            }
            return sum.EncodePoint();
        }

        private static long[][][] ComputeBaseMultiples()
        {
            var multiples = new long[WindowCount * WindowSize][][];
            long[][] step = new Point(BaseX, BaseY).CreateAddend();
            for (int window = 0; window < WindowCount; window++)
            {
                var sum = new Point();
                for (int digit = 0; digit < WindowSize; digit++)
                {
                    multiples[WindowSize * window + digit] = sum.CreateAddend();
                    sum.AddPoint(step);
                }
                step = sum.CreateAddend();
            }
            return multiples;
        }

        private static long[] ParseElement(string bigEndianHex)
        {
            byte[] bytes = Binary.ParseHex(bigEndianHex);
            Array.Reverse(bytes);
            return Decode(bytes);
        }

        /// <summary>A point in extended coordinates, at first the neutral one. The letters are those of section 5.1.4.</summary>
        private sealed class Point
        {
            private readonly long[] _x = Create(), _y = Create(1), _z = Create(1), _t = Create();
            private readonly long[] _e = Create(), _f = Create(), _g = Create(), _h = Create();
            private readonly long[] _scratch = new long[2 * LimbCount];

            public Point() { }

            public Point(long[] x, long[] y)
            {
                x.CopyTo(_x, 0);
                y.CopyTo(_y, 0);
                Multiply(_t, x, y, _scratch);
            }

            /// <summary>Returns Y - X, Y + X, 2dT and 2Z.</summary>
            public long[][] CreateAddend()
            {
                long[][] addend = { Create(), Create(), Create(), Create() };
                Subtract(addend[0], _y, _x);
                Add(addend[1], _y, _x);
                Add(addend[2], _t, _t);
                Multiply(addend[2], addend[2], CurveConstant, _scratch);
                Add(addend[3], _z, _z);
                return addend;
            }

            /// <summary>The formula is complete, so it also doubles and adds the neutral point.</summary>
            public void AddPoint(long[][] addend)
            {
                long[] a = _f, b = _g, c = _t, d = _z;
                Subtract(a, _y, _x);
                Multiply(a, a, addend[0], _scratch);
                Add(b, _y, _x);
                Multiply(b, b, addend[1], _scratch);
                Multiply(c, _t, addend[2], _scratch);
                Multiply(d, _z, addend[3], _scratch);
                Subtract(_e, b, a);
                Add(_h, b, a);
                Subtract(_f, d, c);
                Add(_g, d, c);
                Multiply(_x, _e, _f, _scratch);
                Multiply(_y, _g, _h, _scratch);
                Multiply(_t, _e, _h, _scratch);
                Multiply(_z, _f, _g, _scratch);
            }

            public byte[] EncodePoint()
            {
                long[] inverse = Invert(_z, _scratch);
                Multiply(_e, _x, inverse, _scratch);
                Multiply(_f, _y, inverse, _scratch);
                byte[] bytes = Encode(_f);
                bytes[31] |= (byte)((Encode(_e)[0] & 1) << 7);
                return bytes;
            }
        }
    }
}
