using System;
using System.Threading;
using System.Threading.Tasks;

namespace Meterchain
{
    /// <summary>
    /// Resends one transaction's bytes until its outcome is known. A refusal covers only the copy that it answers. Nothing
    /// repeats a WebSocket message, so it is the outcome if every copy was refused. Otherwise only a block or the expiry decides.
    /// </summary>
    internal sealed class Submission
    {
        private readonly Transport _transport;
        private readonly SignedTransaction _transaction;
        private readonly Failover _failover;
        private int _unrefusedCount;
        private bool _isDecided;

        public Submission(Transport transport, SignedTransaction transaction) =>
            (_transport, _transaction, _failover) = (transport, transaction, new Failover(transport));

        private bool CanStillRun => !_isDecided && (_unrefusedCount > 0 || _transaction.CopyCount.Value > 1);

        /// <summary>
        /// Returns the final receipt. After any <see cref="MeterchainException"/> but an
        /// <see cref="UnknownOutcomeException"/>, no copy can run.
        /// </summary>
        public async Task<Receipt> SubmitUntilDecidedAsync(TimeSpan timeout, CancellationToken cancellation)
        {
            using var deadline = Tasks.CreateDeadline(timeout, cancellation);
            _transaction.CopyCount.Value++;
            try
            {
                while (true)
                {
                    try
                    {
                        return await SubmitCopyAsync(deadline.Token);
                    }
                    catch (MeterchainException error) when (Failover.IsNodeSpecific(error) || (error is ApiException && CanStillRun))
                    {
                        await _failover.SelectNextNodeAsync(error, deadline.Token);
                    }
                }
            }
            catch (OperationCanceledException) when (!cancellation.IsCancellationRequested)
            {
                throw CanStillRun ? new UnknownOutcomeException(_transaction, _failover.Error) : _failover.Error;
            }
            catch (MeterchainException error) when (CanStillRun)
            {
                throw new UnknownOutcomeException(_transaction, error);
            }
            finally
            {
                if (_unrefusedCount == 0) _transaction.CopyCount.Value--;
            }
        }

        private async Task<Receipt> SubmitCopyAsync(CancellationToken cancellation)
        {
            Connection connection = await _failover.ConnectAsync(cancellation);
            _unrefusedCount++;
            Json result = await connection.SubmitAsync(_transaction, cancellation);
            Receipt? receipt = result["receipt"].IsNull ? null : new Receipt(result["receipt"]);
            _transport.AcceptHeight(connection, receipt?.Height ?? 0);
            if (receipt is not null) return receipt;
            string status = result["status"].GetString();
            if (status == "expired")
            {
                _isDecided = true;
                throw new MeterchainException("expired", $"transaction {_transaction.Id} has expired without being executed", _failover.LastAnswer);
            }
            if (result["error"].IsNull) throw new MeterchainException("unreachable", $"{connection.Node.Name} has not decided transaction {_transaction.Id}");
            var error = new ApiException(result["error"]);
            if (status == "refused")
            {
                _unrefusedCount--;
                _isDecided = error.Code == "wrong_incarnation" && !error.IsRetryable;
            }
            throw error;
        }
    }
}
