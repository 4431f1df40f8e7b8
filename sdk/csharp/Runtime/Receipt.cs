using System;
using System.Collections.Generic;
using System.Linq;

namespace Meterchain
{
    /// <summary>The result of a transaction or a simulation. <see cref="Json"/> has all of the API's fields.</summary>
    public sealed class Receipt
    {
        internal Receipt(Json json) => Json = json;

        public Json Json { get; }
        public string Id => Json["id"].GetString();
        public long Height => Json["height"].GetInt64();
        public long ChargedUs => Json["charged_us"].GetInt64();

        /// <summary><c>executed</c>, <c>failed</c> or <c>rejected</c>.</summary>
        public string Outcome => Json["outcome"].GetString();

        public bool IsExecuted => Outcome == "executed";

        /// <summary>The name of the contract's error, or else the API's <c>error_code</c>.</summary>
        public string? ErrorName => new[] { Json["error_details"]["name"], Json["error_code"] }.FirstOrDefault(name => name.IsString)?.GetString();

        /// <summary>The calls after a draw, such as payouts, that had no effect although the action stands.</summary>
        public IReadOnlyList<Json> FailedCalls => GetList("failed_calls");

        /// <summary>Returns each call's <c>contract</c>, <c>action</c>, <c>args</c> and <c>return_value</c>, in order.</summary>
        public IReadOnlyList<Json> ListCalls() => GetList("leading_calls").Append(Json).ToList();

        internal static string GetCallName(Json call) => $"{call["contract"].GetString()}.{call["action"].GetString()}";

        private IReadOnlyList<Json> GetList(string name) => Json[name].IsNull ? Array.Empty<Json>() : Json[name].Items;
    }
}
