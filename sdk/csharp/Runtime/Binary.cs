using System;
using System.IO;
using System.Security.Cryptography;
using System.Text;

namespace Meterchain
{
    /// <summary>Hex, concatenation and hashing. The hex conversions do not branch on digits, because keys use them.</summary>
    public static class Binary
    {
        /// <summary>Throws on text that is not valid Unicode, instead of replacing it.</summary>
        internal static readonly Encoding Utf8 = new UTF8Encoding(false, true);

        public static string FormatHex(byte[] bytes)
        {
            var digits = new char[2 * bytes.Length];
            for (int i = 0; i < digits.Length; i++)
            {
                int value = (bytes[i >> 1] >> (4 * (~i & 1))) & 0xf;
                digits[i] = (char)('0' + value + (((9 - value) >> 31) & ('a' - '0' - 10)));
            }
            return new string(digits);
        }

        /// <exception cref="FormatException">The text has another character or an odd length.</exception>
        public static byte[] ParseHex(string text)
        {
            var bytes = new byte[(text.Length + 1) / 2];
            int invalidMask = text.Length & 1;
            for (int i = 0; i < text.Length; i++)
            {
                int digit = text[i] - '0', letter = (text[i] | 0x20) - 'a';
                int digitMask = ~((digit | (9 - digit)) >> 31), letterMask = ~((letter | (5 - letter)) >> 31);
                invalidMask |= ~(digitMask | letterMask);
                bytes[i >> 1] |= (byte)(((digit & digitMask) | ((letter + 10) & letterMask)) << (4 * (~i & 1)));
            }
            return invalidMask == 0 ? bytes : throw new FormatException("expected an even number of hex digits");
        }

        internal static byte[] Concat(params byte[][] parts)
        {
            using var output = new MemoryStream();
            foreach (byte[] part in parts) output.Write(part, 0, part.Length);
            return output.ToArray();
        }

        /// <summary>Returns the SHA-256 digest of <paramref name="domain"/> followed by <paramref name="parts"/>.</summary>
        internal static byte[] ComputeDigest(string domain, params byte[][] parts)
        {
            using var hash = SHA256.Create();
            return hash.ComputeHash(Concat(Utf8.GetBytes(domain), Concat(parts)));
        }

        internal static byte[] CreateRandomBytes(int count)
        {
            using var generator = RandomNumberGenerator.Create();
            var bytes = new byte[count];
            generator.GetBytes(bytes);
            return bytes;
        }
    }
}
