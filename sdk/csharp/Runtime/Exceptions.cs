using System;

namespace Meterchain
{
    /// <summary>The base of this library's exceptions. <see cref="Code"/> identifies the cause.</summary>
    public class MeterchainException : Exception
    {
        internal MeterchainException(string code, string message, Exception? cause = null) : base(message, cause) => Code = code;

        public string Code { get; }
    }

    /// <summary>A value does not match the ABI.</summary>
    public sealed class AbiException : MeterchainException
    {
        internal AbiException(string message, Exception? cause = null) : base("abi_mismatch", message, cause) { }
    }

    /// <summary>A node has answered with an error, or has refused every copy of a transaction.</summary>
    public sealed class ApiException : MeterchainException
    {
        internal ApiException(Json body) : base(body["code"].GetString(), body["message"].GetString())
        {
            IsRetryable = body["retryable"].GetBoolean();
            Details = body["details"];
        }

        public bool IsRetryable { get; }
        public Json Details { get; }
    }

    /// <summary>An action has failed or was rejected. The code is the receipt's <see cref="Receipt.ErrorName"/>.</summary>
    public sealed class ExecutionException : MeterchainException
    {
        internal ExecutionException(Receipt receipt, bool isFinal) : base(receipt.ErrorName ?? receipt.Outcome, DescribeFailure(receipt, isFinal))
        {
            Receipt = receipt;
            IsFinal = isFinal;
        }

        public Receipt Receipt { get; }

        /// <summary>False if only the simulation ran, so that nothing was sent or charged.</summary>
        public bool IsFinal { get; }

        private static string DescribeFailure(Receipt receipt, bool isFinal)
        {
            Json index = receipt.Json["failed_call_index"];
            Json call = index.IsNull ? receipt.Json : receipt.ListCalls()[(int)index.GetInt64()];
            string location = isFinal ? $"at height {receipt.Height}" : "in the simulation";
            return $"{Receipt.GetCallName(call)} {receipt.Outcome} {location}: {receipt.ErrorName}";
        }
    }

    /// <summary><see cref="Transaction"/> may still run, or may have run. Submit it again, because a new call can run too.</summary>
    public sealed class UnknownOutcomeException : MeterchainException
    {
        internal UnknownOutcomeException(SignedTransaction transaction, Exception cause)
            : base("unknown_outcome", $"no node has reported transaction {transaction.Id} as final or expired", cause) => Transaction = transaction;

        public SignedTransaction Transaction { get; }
    }

    /// <summary>Nothing was sent, because the outcome of the identical <see cref="Transaction"/> was never reported.</summary>
    public sealed class PendingTransactionException : MeterchainException
    {
        internal PendingTransactionException(SignedTransaction transaction)
            : base("transaction_pending", $"the identical transaction {transaction.Id} is pending: submit it to get its outcome") => Transaction = transaction;

        public SignedTransaction Transaction { get; }
    }

    /// <summary>The action was executed, but its return value does not match the generated types.</summary>
    public sealed class UndecodableResultException : MeterchainException
    {
        internal UndecodableResultException(Receipt receipt, Exception cause)
            : base("undecodable_result", $"transaction {receipt.Id} was executed, but its return value does not match the ABI", cause) => Receipt = receipt;

        public Receipt Receipt { get; }
    }
}
