using System;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Text;

namespace Meterchain
{
    /// <summary>An immutable JSON value. Reading it as another kind throws a <see cref="FormatException"/>.</summary>
    public sealed class Json
    {
        public static readonly Json Null = new(null);

        /// <summary>Null, a bool, a string, a decimal, a double beyond the range of that, a list or a dictionary.</summary>
        private readonly object? _value;

        internal Json(object? value) => _value = value;

        public bool IsNull => _value is null;
        public bool IsString => _value is string;
        public IReadOnlyList<Json> Items => GetValue<IReadOnlyList<Json>>("an array");
        public IReadOnlyDictionary<string, Json> Fields => GetValue<IReadOnlyDictionary<string, Json>>("an object");

        /// <summary>A field of an object. It is <see cref="Null"/> if the field is absent or this value is null.</summary>
        public Json this[string name] => !IsNull && Fields.TryGetValue(name, out Json? field) ? field : Null;

        public static implicit operator Json(string? value) => new(value);
        public static implicit operator Json(bool value) => new(value);
        public static implicit operator Json(long? value) => new((decimal?)value);

        public static Json Parse(string text) => new JsonParser(text).ParseDocument();

        public static Json CreateArray(IEnumerable<Json> items) => new(items.ToList());

        public static Json CreateObject(params (string Name, Json Value)[] fields) =>
            new(fields.ToDictionary(field => field.Name, field => field.Value));

        /// <summary>Returns this object with the fields of <paramref name="other"/>.</summary>
        public Json Merge(Json other)
        {
            var fields = new Dictionary<string, Json>();
            foreach (var field in Fields.Concat(other.Fields)) fields[field.Key] = field.Value;
            return new Json(fields);
        }

        public bool GetBoolean() => GetValue<bool>("a boolean");

        public string GetString() => GetValue<string>("a string");

        public long GetInt64()
        {
            decimal value = GetValue<decimal>("an integer");
            return value % 1 == 0 && value >= long.MinValue && value <= long.MaxValue
                ? (long)value
                : throw new FormatException($"expected a 64-bit integer, got {this}");
        }

        /// <summary>Returns the JSON text.</summary>
        public override string ToString() => WriteValue(new StringBuilder()).ToString();

        private static StringBuilder WriteString(StringBuilder output, string text)
        {
            output.Append('"');
            foreach (char character in text)
            {
                if (character is '"' or '\\') output.Append('\\').Append(character);
                else if (character < ' ') output.Append("\\u").Append(((int)character).ToString("x4", CultureInfo.InvariantCulture));
                else output.Append(character);
            }
            return output.Append('"');
        }

        private StringBuilder WriteValue(StringBuilder output)
        {
            string separator = "";
            switch (_value)
            {
                case string text:
                    return WriteString(output, text);
                case List<Json> items:
                    output.Append('[');
                    foreach (Json item in items)
                    {
                        item.WriteValue(output.Append(separator));
                        separator = ",";
                    }
                    return output.Append(']');
                case Dictionary<string, Json> fields:
                    output.Append('{');
                    foreach (var field in fields)
                    {
                        field.Value.WriteValue(WriteString(output.Append(separator), field.Key).Append(':'));
                        separator = ",";
                    }
                    return output.Append('}');
                case IFormattable number:
                    return output.Append(number.ToString(null, CultureInfo.InvariantCulture));
                default:
                    return output.Append(_value is bool flag ? (flag ? "true" : "false") : "null");
            }
        }

        private T GetValue<T>(string expected)
        {
            if (_value is T value) return value;
            string text = ToString();
            throw new FormatException($"expected {expected}, got {text.Substring(0, Math.Min(text.Length, 80))}");
        }
    }
}
