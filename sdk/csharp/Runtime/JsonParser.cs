using System;
using System.Collections.Generic;
using System.Globalization;
using System.Text;

namespace Meterchain
{
    /// <summary>Reads the JSON of RFC 8259, for which .NET Standard has no parser. It also accepts numbers such as 01.</summary>
    internal sealed class JsonParser
    {
        private const int MaxDepth = 128;

        private readonly string _text;
        private int _position;

        public JsonParser(string text) => _text = text;

        public Json ParseDocument()
        {
            Json value = ParseValue(0);
            SkipWhitespace();
            return _position == _text.Length ? value : throw CreateError("the end");
        }

        private Json ParseValue(int depth)
        {
            if (depth > MaxDepth) throw CreateError($"at most {MaxDepth} levels");
            if (TrySkip("\"")) return ParseStringContent();
            if (TrySkip("{")) return ParseFields(depth);
            if (TrySkip("[")) return ParseItems(depth);
            if (TrySkip("null")) return Json.Null;
            if (TrySkip("true")) return true;
            if (TrySkip("false")) return false;
            int start = _position;
            while (_position < _text.Length && _text[_position] is (>= '0' and <= '9') or '-' or '+' or '.' or 'e' or 'E') _position++;
            string digits = _text.Substring(start, _position - start);
            if (decimal.TryParse(digits, NumberStyles.Float, CultureInfo.InvariantCulture, out decimal exact)) return new Json(exact);
            return double.TryParse(digits, NumberStyles.Float, CultureInfo.InvariantCulture, out double rounded)
                ? new Json(rounded)
                : throw CreateError("a value");
        }

        private Json ParseFields(int depth)
        {
            var fields = new Dictionary<string, Json>();
            if (TrySkip("}")) return new Json(fields);
            do
            {
                SkipToken("\"");
                string name = ParseStringContent();
                SkipToken(":");
                fields[name] = ParseValue(depth + 1);
            }
            while (TrySkip(","));
            SkipToken("}");
            return new Json(fields);
        }

        private Json ParseItems(int depth)
        {
            var items = new List<Json>();
            if (TrySkip("]")) return new Json(items);
            do items.Add(ParseValue(depth + 1));
            while (TrySkip(","));
            SkipToken("]");
            return new Json(items);
        }

        /// <summary>Reads what follows an opening quote.</summary>
        private string ParseStringContent()
        {
            StringBuilder? unescaped = null;
            for (int start = _position; ;)
            {
                char character = ReadCharacter();
                if (character == '"')
                {
                    string rest = _text.Substring(start, _position - 1 - start);
                    return unescaped?.Append(rest).ToString() ?? rest;
                }
                if (character != '\\') continue;
                unescaped ??= new StringBuilder();
                unescaped.Append(_text, start, _position - 1 - start).Append(ParseEscape());
                start = _position;
            }
        }

        private char ParseEscape()
        {
            char character = ReadCharacter();
            if (character != 'u')
            {
                int index = "\"\\/bfnrt".IndexOf(character);
                return index >= 0 ? "\"\\/\b\f\n\r\t"[index] : throw CreateError("an escape sequence");
            }
            byte[] unit = Binary.ParseHex(new string(new[] { ReadCharacter(), ReadCharacter(), ReadCharacter(), ReadCharacter() }));
            return (char)((unit[0] << 8) | unit[1]);
        }

        private char ReadCharacter() =>
            _position < _text.Length && _text[_position] >= ' ' ? _text[_position++] : throw CreateError("a character of a string");

        private void SkipWhitespace()
        {
            while (_position < _text.Length && _text[_position] is ' ' or '\t' or '\n' or '\r') _position++;
        }

        private bool TrySkip(string token)
        {
            SkipWhitespace();
            for (int i = 0; i < token.Length; i++)
                if (_position + i == _text.Length || _text[_position + i] != token[i]) return false;
            _position += token.Length;
            return true;
        }

        private void SkipToken(string token)
        {
            if (!TrySkip(token)) throw CreateError(token);
        }

        private FormatException CreateError(string expected) => new($"invalid JSON at offset {_position}: expected {expected}");
    }
}
