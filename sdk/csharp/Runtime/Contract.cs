using System.Collections.Generic;
using System.Linq;

namespace Meterchain
{
#pragma warning disable CA1716 // Call and Event are keywords only in Visual Basic.
    /// <summary>An action with its arguments. Creating one sends nothing.</summary>
    public class Call
    {
        private readonly Json _argsJson;

        internal Call(string contract, string action, string? fingerprint, (byte[] Bytes, Json Json) args) =>
            (Contract, Action, Fingerprint, Args, _argsJson) = (contract, action, fingerprint, args.Bytes, args.Json);

        public string Contract { get; }
        public string Action { get; }
        internal string? Fingerprint { get; }
        internal byte[] Args { get; }

        /// <summary>Returns the call as a simulation takes it.</summary>
        internal Json ToJson() => Json.CreateObject(("contract", Contract), ("action", Action), ("args", _argsJson), ("abi_fingerprint", Fingerprint));
    }

    /// <summary>A call that returns a <typeparamref name="T"/>.</summary>
    public sealed class Call<T> : Call
    {
        private readonly Codec _returns;

        public Call(string contract, string action, string? fingerprint, Codec returns, params (string Name, Codec Codec, object? Value)[] arguments)
            : base(contract, action, fingerprint, EncodeArguments(arguments)) => _returns = returns;

        /// <summary>Returns the value of the call at <paramref name="index"/> of an executed transaction, by default the last.</summary>
        public T GetReturnValue(Receipt receipt, int? index = null)
        {
            Json call = index is null ? receipt.Json : receipt.ListCalls()[index.Value];
            string name = $"{Contract}.{Action}", actualName = Receipt.GetCallName(call);
            if (actualName != name || !receipt.IsExecuted) throw new AbiException($"expected an executed {name}, got {actualName}, {receipt.Outcome}");
            return _returns.ParseField<T>(call, "return_value", $"the return value of {name}");
        }

        private static (byte[], Json) EncodeArguments((string Name, Codec Codec, object? Value)[] arguments)
        {
            var encoded = arguments.Select(argument => argument.Codec.Encode(argument.Value, argument.Name)).ToArray();
            return (
                Binary.Concat(encoded.Select(item => item.Bytes).ToArray()),
                Json.CreateObject(encoded.Select((item, index) => (arguments[index].Name, item.Json)).ToArray()));
        }
    }

    public sealed class Event<T>
    {
        public Event(string contract, string name, Codec data) => (Contract, Name, Data) = (contract, name, data);

        public string Contract { get; }
        public string Name { get; }
        public Codec Data { get; }

        /// <summary>Returns the data of each such event of <paramref name="receipt"/>, in order.</summary>
        public IReadOnlyList<T> GetEvents(Receipt receipt) => receipt.Json["events"].Items
            .Where(item => item["contract"].GetString() == Contract && item["name"].GetString() == Name)
            .Select(item => Data.ParseField<T>(item, "data", $"the event {Name}"))
            .ToList();
    }
#pragma warning restore CA1716

    public sealed class Row<TKey, TValue>
    {
        internal Row(TKey key, TValue value) => (Key, Value) = (key, value);

        public TKey Key { get; }
        public TValue Value { get; }
    }

    /// <summary>A table or an index. A key is its only part, or the tuple of its parts.</summary>
    public sealed class Table<TKey, TValue>
    {
        public Table(string contract, string name, Codec key, Codec value)
        {
            Codec.Name.Encode(contract, nameof(contract));
            (Contract, Name, Key, Value) = (contract, name, key, value);
        }

        public string Contract { get; }
        public string Name { get; }
        public Codec Key { get; }
        public Codec Value { get; }
        internal string RowsPath => $"/v1/contracts/{Contract}/tables/{Name}/rows";

        /// <summary>Returns the array of the parts of <paramref name="key"/>.</summary>
        internal Json FormatKey(TKey key)
        {
            Json json = Key.Encode(key, nameof(key)).Json;
            return Key.Elements is null ? Json.CreateArray(new[] { json }) : json;
        }

        internal Json FormatPrefix(object[]? prefix)
        {
            prefix ??= System.Array.Empty<object>();
            Codec[] parts = (Key.Elements ?? new[] { Key }).Take(prefix.Length).ToArray();
            return Codec.Tuple(fields => fields, fields => fields, parts).Encode(prefix, nameof(prefix)).Json;
        }

        internal Row<TKey, TValue> ParseRow(Json json) =>
            new(Key.ParseField<TKey>(json, "key", $"a key of {Name}"), Value.ParseField<TValue>(json, "value", $"a row of {Name}"));
    }
}
