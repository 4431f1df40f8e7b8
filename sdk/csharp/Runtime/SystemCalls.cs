using System.Collections.Generic;
using System.Linq;

namespace Meterchain
{
    /// <summary>The system actions that add and remove a session key.</summary>
    internal static class SystemCalls
    {
        private static readonly char[] ActionSeparator = { ':' };
        private static readonly byte[] SessionTag = { 1 };
        private static readonly byte[] ScopeListTag = { 0 };
        private static readonly Codec ScopeList = Codec.List<object?[]>(
            Codec.Tuple(fields => fields, fields => fields, Codec.Name, Codec.Option(Codec.Name)), null);

        /// <summary>Each of <paramref name="calls"/> is <c>contract</c> or <c>contract:action</c>.</summary>
        public static Call CreateAddSessionCall(string publicKey, IReadOnlyList<string> calls, long expirySlot, long observedSlot)
        {
            object?[][] entries = calls
                .Select(call => call.Split(ActionSeparator, 2))
                .Select(parts => new object?[] { parts[0], parts.ElementAtOrDefault(1) })
                .ToArray();
            bool isOneContract = entries.Length == 1 && entries[0][1] is null;
            byte[] scope = isOneContract
                ? Codec.Name.Encode(calls[0], nameof(calls)).Bytes
                : Binary.Concat(ScopeListTag, ScopeList.Encode(entries, nameof(calls)).Bytes);
            Json session = Json.CreateObject(
                isOneContract ? ("contract", calls[0]) : ("calls", Json.CreateArray(calls.Select(call => (Json)call))),
                ("expiry_slot", expirySlot));
            Json key = Json.CreateObject(("public_key", publicKey), ("scope", Json.CreateObject(("session", session))));
            byte[] args = Binary.Concat(Signer.Ed25519Scheme, EncodeKey(publicKey), SessionTag, scope, Codec.U64.Encode(expirySlot).Bytes);
            return CreateCall("add_key", args, ("key", key), observedSlot);
        }

        public static Call CreateRemoveKeyCall(string publicKey, long observedSlot) =>
            CreateCall("remove_key", EncodeKey(publicKey), ("public_key", publicKey), observedSlot);

        private static byte[] EncodeKey(string publicKey) => Codec.Bytes(32).Encode(Binary.ParseHex(publicKey), nameof(publicKey)).Bytes;

        private static Call CreateCall(string action, byte[] args, (string, Json) argument, long observedSlot) => new(
            "system",
            action,
            null,
            (Binary.Concat(args, Codec.U64.Encode(observedSlot).Bytes), Json.CreateObject(argument, ("observed_slot", observedSlot))));
    }
}
