using System;
using System.Globalization;
using System.IO;
using System.Linq;
using System.Numerics;
using System.Text;

namespace Meterchain
{
    /// <summary>The value of the ABI type <c>unit</c>.</summary>
    public readonly struct Unit { }

    /// <summary>A variant of an enum with data, whose values are instances of one class.</summary>
    public sealed class Variant
    {
        private Variant(string name, Func<object?, bool> isInstance, Func<object?[], object> create, Func<object, object?> getData, Codec? data) =>
            (Name, IsInstance, CreateValue, GetData, Data) = (name, isInstance, create, getData, data);

        internal string Name { get; }
        internal Func<object?, bool> IsInstance { get; }
        internal Func<object?[], object> CreateValue { get; }
        internal Func<object, object?> GetData { get; }
        internal Codec? Data { get; }

        public static Variant Create<T>(string name, Func<object?[], T> create, Func<T, object?>? getData = null, Codec? data = null)
            where T : class => new(name, value => value is T, create, value => getData!((T)value), data);
    }

    /// <summary>
    /// Converts the values of one type of <c>docs/reference/abi.md</c>, without reflection. Nodes take Borsh in
    /// transactions, and JSON elsewhere. Generated classes combine the codecs.
    /// </summary>
    public sealed class Codec
    {
        public static readonly Codec Unit = new((_, _, _) => Json.Null, _ => default(Unit));
        public static readonly Codec Bool = new(WriteBool, json => json.GetBoolean());
        public static readonly Codec U8 = CreateInteger(1, false, value => (byte)value);
        public static readonly Codec U16 = CreateInteger(2, false, value => (ushort)value);
        public static readonly Codec U32 = CreateInteger(4, false, value => (uint)value);
        public static readonly Codec U64 = CreateInteger(8, false, value => (ulong)value);
        public static readonly Codec U128 = CreateInteger(16, false, value => value);
        public static readonly Codec I8 = CreateInteger(1, true, value => (sbyte)value);
        public static readonly Codec I16 = CreateInteger(2, true, value => (short)value);
        public static readonly Codec I32 = CreateInteger(4, true, value => (int)value);
        public static readonly Codec I64 = CreateInteger(8, true, value => (long)value);
        public static readonly Codec I128 = CreateInteger(16, true, value => value);
#pragma warning disable CA1720 // The ABI has this name.
        public static readonly Codec String = new(WriteString, json => json.GetString());
#pragma warning restore CA1720
        public static readonly Codec Name = new(WriteName, json => json.GetString());

        private readonly Writer _write;
        private readonly Func<Json, object?> _parse;

        private Codec(Writer write, Func<Json, object?> parse) => (_write, _parse) = (write, parse);

        /// <summary>Appends the Borsh of a value to the output, and returns its JSON.</summary>
        private delegate Json Writer(object? value, BinaryWriter output, string path);

        /// <summary>The codecs of a tuple's elements.</summary>
        internal Codec[]? Elements { get; private set; }

        /// <summary>A list of <c>u8</c>, or with <paramref name="length"/> an array.</summary>
        public static Codec Bytes(int? length) => new(
            (value, output, path) =>
            {
                byte[] bytes = CastValue<byte[]>(value, path);
                WriteLength(bytes.Length, length, output, path);
                output.Write(bytes);
                return Binary.FormatHex(bytes);
            },
            json => Binary.ParseHex(json.GetString()));

        public static Codec Option(Codec element) => new(
            (value, output, path) =>
            {
                output.Write(value is not null);
                return value is null ? Json.Null : element._write(value, output, path);
            },
            json => json.IsNull ? null : element._parse(json));

        /// <summary>A list, or with <paramref name="length"/> an array.</summary>
        public static Codec List<T>(Codec element, int? length) => new(
            (value, output, path) =>
            {
                T[] items = CastValue<T[]>(value, path);
                WriteLength(items.Length, length, output, path);
                return Json.CreateArray(items.Select((item, index) => element._write(item, output, $"{path}[{index}]")));
            },
            json => json.Items.Select(item => (T)element._parse(item)!).ToArray());

        public static Codec Tuple<T>(Func<object?[], T> create, Func<T, object?[]> split, params Codec[] elements) => new(
            (value, output, path) =>
            {
                object?[] items = split(CastValue<T>(value, path));
                WriteLength(items.Length, elements.Length, output, path);
                return Json.CreateArray(elements.Select((element, index) => element._write(items[index], output, $"{path}[{index}]")));
            },
            json => json.Items.Count == elements.Length
                ? create(elements.Select((element, index) => element._parse(json.Items[index])).ToArray())
                : throw new FormatException($"expected {elements.Length} elements, got {json.Items.Count}"))
        { Elements = elements };

        public static Codec Struct<T>(Func<object?[], T> create, Func<T, object?[]> split, params (string Name, Codec Codec)[] fields) => new(
            (value, output, path) =>
            {
                object?[] items = split(CastValue<T>(value, path));
                return Json.CreateObject(fields
                    .Select((field, index) => (field.Name, field.Codec._write(items[index], output, $"{path}.{field.Name}")))
                    .ToArray());
            },
            json => create(Array.ConvertAll(fields, field => field.Codec._parse(GetField(json, field.Name)))));

        /// <summary>An enum without data. The members of <typeparamref name="T"/> count from 0.</summary>
        public static Codec Enum<T>(params string[] names) where T : Enum => new(
            (value, output, path) =>
            {
                int index = Convert.ToInt32(CastValue<T>(value, path), CultureInfo.InvariantCulture);
                if (index < 0 || index >= names.Length) throw CreateError(path, "a variant of the enum", value);
                output.Write((byte)index);
                return names[index];
            },
            json => System.Enum.ToObject(typeof(T), CheckVariantIndex(Array.IndexOf(names, json.GetString()), json.GetString())));

        /// <summary>An enum with data.</summary>
        public static Codec Union(params Variant[] variants) => new(
            (value, output, path) =>
            {
                int index = Array.FindIndex(variants, variant => variant.IsInstance(value));
                if (index < 0) throw CreateError(path, "a variant of the enum", value);
                output.Write((byte)index);
                Variant variant = variants[index];
                if (variant.Data is null) return variant.Name;
                return Json.CreateObject((variant.Name, variant.Data._write(variant.GetData(value!), output, $"{path}.{variant.Name}")));
            },
            json =>
            {
                string name = json.IsString ? json.GetString() : string.Join(",", json.Fields.Keys);
                Variant variant = variants[CheckVariantIndex(Array.FindIndex(variants, other => other.Name == name), name)];
                return variant.CreateValue(new[] { variant.Data?._parse(json[name]) });
            });

        /// <summary>Returns the Borsh and the JSON of <paramref name="value"/>. An exception calls it <paramref name="path"/>.</summary>
        public (byte[] Bytes, Json Json) Encode(object? value, string path = "value")
        {
            using var stream = new MemoryStream();
            using var output = new BinaryWriter(stream);
            Json json = _write(value, output, path);
            return (stream.ToArray(), json);
        }

        /// <summary>Returns the value of a node's JSON. It ignores fields that an upgrade has appended.</summary>
        public T Parse<T>(Json json, string path = "value")
        {
            try
            {
                return (T)_parse(json)!;
            }
            catch (Exception cause) when (cause is FormatException or OverflowException)
            {
                throw new AbiException($"{path} does not match the generated types: {cause.Message}", cause);
            }
        }

        /// <summary>Like <see cref="Parse"/> for a field, which is hex if the node could not decode it.</summary>
        internal T ParseField<T>(Json json, string name, string path) =>
            json[name + "_hex"].IsNull ? Parse<T>(json[name], path) : throw new AbiException($"{path} does not match the deployed ABI");

        private static Codec CreateInteger(int byteCount, bool isSigned, Func<BigInteger, object> convert)
        {
            BigInteger valueCount = BigInteger.One << (8 * byteCount), minimum = isSigned ? -valueCount / 2 : 0, maximum = minimum + valueCount - 1;
            bool isJsonNumber = byteCount <= 4;
            return new Codec(
                (value, output, path) =>
                {
                    BigInteger? candidate = value switch
                    {
                        BigInteger large => large,
                        ulong unsigned => unsigned,
                        byte or sbyte or ushort or short or uint or int or long => Convert.ToInt64(value, CultureInfo.InvariantCulture),
                        _ => null,
                    };
                    if (candidate is not BigInteger integer || integer < minimum || integer > maximum)
                        throw CreateError(path, $"an integer from {minimum} to {maximum}", value);
                    // The sum has the same low bytes, and is long enough.
                    output.Write((integer + 2 * valueCount).ToByteArray(), 0, byteCount);
                    return isJsonNumber ? (Json)(long)integer : integer.ToString(CultureInfo.InvariantCulture);
                },
                json => convert(isJsonNumber ? json.GetInt64() : BigInteger.Parse(json.GetString(), CultureInfo.InvariantCulture)));
        }

        private static Json WriteBool(object? value, BinaryWriter output, string path)
        {
            bool flag = CastValue<bool>(value, path);
            output.Write(flag);
            return flag;
        }

        private static Json WriteString(object? value, BinaryWriter output, string path)
        {
            string text = CastValue<string>(value, path);
            try
            {
                byte[] bytes = Binary.Utf8.GetBytes(text);
                output.Write(bytes.Length);
                output.Write(bytes);
                return text;
            }
            catch (EncoderFallbackException cause)
            {
                throw new AbiException($"{path}: {cause.Message}", cause);
            }
        }

        private static Json WriteName(object? value, BinaryWriter output, string path)
        {
            static bool IsAlphanumeric(char character) => character is (>= 'a' and <= 'z') or (>= '0' and <= '9');
            if (value is not string { Length: >= 1 and <= 32 } name || !IsAlphanumeric(name[0])
                || !name.All(character => IsAlphanumeric(character) || character is '_' or '-' or '.'))
                throw CreateError(path, "a name of 1 to 32 characters from a-z 0-9 _ - .", value);
            output.Write((byte)name.Length);
            output.Write(Binary.Utf8.GetBytes(name));
            return name;
        }

        private static void WriteLength(int count, int? fixedLength, BinaryWriter output, string path)
        {
            if (fixedLength is null) output.Write(count);
            else if (count != fixedLength) throw CreateError(path, $"the length {fixedLength}", count);
        }

        private static Json GetField(Json json, string name) =>
            json.Fields.TryGetValue(name, out Json? field) ? field : throw new FormatException($"the field {name} is missing");

        private static int CheckVariantIndex(int index, string name) => index >= 0 ? index : throw new FormatException($"unknown variant {name}");

        private static T CastValue<T>(object? value, string path) => value is T result ? result : throw CreateError(path, typeof(T).Name, value);

        private static AbiException CreateError(string path, string expected, object? value) => new($"{path}: expected {expected}, got {value ?? "null"}");
    }
}
