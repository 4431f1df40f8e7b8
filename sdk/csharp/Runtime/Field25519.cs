namespace Meterchain
{
    /// <summary>
    /// Arithmetic modulo 2^255 - 19. An element has ten non-negative limbs, of 26 and 25 bits in turn, and every
    /// result is carried. No branch or index depends on a value. A result may alias an operand.
    /// </summary>
    internal static class Field25519
    {
        public const int LimbCount = 10;

        public static long[] Create(long value = 0)
        {
            var element = new long[LimbCount];
            element[0] = value;
            return element;
        }

        public static void Add(long[] result, long[] left, long[] right)
        {
            for (int i = 0; i < LimbCount; i++) result[i] = left[i] + right[i];
            Reduce(result);
        }

        public static void Subtract(long[] result, long[] left, long[] right)
        {
            // Adding twice the modulus keeps the limbs non-negative.
            for (int i = 0; i < LimbCount; i++) result[i] = left[i] + 2 * GetMask(i) - right[i];
            result[0] -= 2 * 18;
            Reduce(result);
        }

        /// <summary><paramref name="scratch"/> has 20 elements.</summary>
        public static void Multiply(long[] result, long[] left, long[] right, long[] scratch)
        {
            System.Array.Clear(scratch, 0, scratch.Length);
            for (int i = 0; i < LimbCount; i++)
            {
                // The product of two odd limbs has twice the weight of the limb that receives it.
                long evenFactor = left[i], oddFactor = evenFactor << (i & 1);
                for (int j = 0; j < LimbCount; j += 2)
                {
                    scratch[i + j] += evenFactor * right[j];
                    scratch[i + j + 1] += oddFactor * right[j + 1];
                }
            }
            // Each sum is below 10 * 19 * 2^53.
            for (int i = 0; i < LimbCount; i++) result[i] = scratch[i] + 19 * scratch[i + LimbCount];
            Reduce(result);
        }

        /// <summary>Returns <paramref name="element"/> to the power 2^255 - 21.</summary>
        public static long[] Invert(long[] element, long[] scratch)
        {
            var result = (long[])element.Clone();
            for (int bit = 253; bit >= 0; bit--)
            {
                Multiply(result, result, result, scratch);
                if (bit != 2 && bit != 4) Multiply(result, result, element, scratch);
            }
            return result;
        }

        /// <summary>Reads the low 255 bits of 32 little-endian bytes.</summary>
        public static long[] Decode(byte[] bytes)
        {
            var element = Create();
            for (int i = 0, position = 0; i < LimbCount; i++)
                for (int bit = 0; bit < GetWidth(i); bit++, position++)
                    element[i] |= (long)((bytes[position >> 3] >> (position & 7)) & 1) << bit;
            return element;
        }

        /// <summary>Returns the 32 little-endian bytes of the least non-negative residue.</summary>
        public static byte[] Encode(long[] element)
        {
            // The element is below twice the modulus, and reaches the modulus if adding 19 overflows 255 bits.
            var limbs = (long[])element.Clone();
            limbs[0] += 19;
            long quotient = Carry(limbs);
            element.CopyTo(limbs, 0);
            limbs[0] += 19 * quotient;
            Carry(limbs);
            var bytes = new byte[32];
            for (int i = 0, position = 0; i < LimbCount; i++)
                for (int bit = 0; bit < GetWidth(i); bit++, position++)
                    bytes[position >> 3] |= (byte)(((limbs[i] >> bit) & 1) << (position & 7));
            return bytes;
        }

        private static int GetWidth(int index) => 26 - (index & 1);

        private static long GetMask(int index) => (1L << GetWidth(index)) - 1;

        /// <summary>Returns the multiple of 2^255 that it has removed.</summary>
        private static long Carry(long[] limbs)
        {
            long carry = 0;
            for (int i = 0; i < LimbCount; i += 2)
            {
                long even = limbs[i] + carry, odd = limbs[i + 1] + (even >> 26);
                limbs[i] = even & 0x3ffffff;
                limbs[i + 1] = odd & 0x1ffffff;
                carry = odd >> 25;
            }
            return carry;
        }

        /// <summary>Leaves each limb within its width, except that the second can exceed it by 2^15.</summary>
        private static void Reduce(long[] limbs)
        {
            long carry = Carry(limbs), first = limbs[0] + 19 * carry;
            limbs[0] = first & 0x3ffffff;
            limbs[1] += first >> 26;
        }
    }
}
