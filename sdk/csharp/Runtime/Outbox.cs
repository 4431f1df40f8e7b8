using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Meterchain
{
    /// <summary>The transactions whose outcome the application has not received, each in a file <c>CHAIN.ID.tx</c>.</summary>
    internal sealed class Outbox : IDisposable
    {
        private readonly Transport _transport;
        private readonly string? _directory;
        private DirectoryLock? _lock;
        private bool _isDisposed;

        /// <summary>By chain and intent, then by id. It omits the transactions of running calls.</summary>
        private readonly Dictionary<(string ChainId, string Intent), Dictionary<string, SignedTransaction>> _pending = new();

        public Outbox(Transport transport)
        {
            (_transport, _directory) = (transport, transport.Options.OutboxDirectory);
            try
            {
                UseDirectory(OpenDirectory);
            }
            catch
            {
                Dispose();
                throw;
            }
        }

        public void Dispose()
        {
            _isDisposed = true;
            _lock?.Dispose();
        }

        public List<SignedTransaction> ListPending(string chainId) =>
            _pending.Where(group => group.Key.ChainId == chainId).SelectMany(group => group.Value.Values).ToList();

        /// <summary>Throws if a transaction with <paramref name="intent"/> is pending.</summary>
        public void CheckIntent(string chainId, string intent)
        {
            if (_pending.TryGetValue((chainId, intent), out var group)) throw new PendingTransactionException(group.Values.First());
        }

        /// <summary>Stores <paramref name="transaction"/> from before its first copy until its outcome is known.</summary>
        public async Task<Receipt> SubmitAsync(string chainId, SignedTransaction transaction, TimeSpan timeout, CancellationToken cancellation)
        {
            try
            {
                UseDirectory(directory => SaveFile(GetPath(directory, chainId, transaction), transaction.Data));
            }
            catch (MeterchainException cause) when (_directory is not null && File.Exists(GetPath(_directory, chainId, transaction)))
            {
                // The next process would send it.
                MarkPending(chainId, transaction);
                throw new UnknownOutcomeException(transaction, cause);
            }
            catch (MeterchainException cause) when (transaction.CopyCount.Value > 0)
            {
                throw new UnknownOutcomeException(transaction, cause);
            }
            Receipt receipt;
            try
            {
                receipt = await new Submission(_transport, transaction).SubmitUntilDecidedAsync(timeout, cancellation);
            }
            catch (Exception error)
            {
                bool isDecided = error is MeterchainException and not UnknownOutcomeException;
                if (isDecided && TryRemove(chainId, transaction)) throw;
                MarkPending(chainId, transaction);
                // The next process would send the stored transaction, although a refusal invites another call.
                if (isDecided) throw new UnknownOutcomeException(transaction, error);
                throw;
            }
            // If the file stays, the next process gets this receipt again, and nothing runs twice.
            TryRemove(chainId, transaction);
            return receipt;
        }

        public void Remove(string chainId, SignedTransaction transaction)
        {
            var key = (chainId, transaction.Intent);
            if (_pending.TryGetValue(key, out var group) && group.Remove(transaction.Id) && group.Count == 0) _pending.Remove(key);
            UseDirectory(directory =>
            {
                // .NET cannot sync a directory, so an empty file records the removal.
                string path = GetPath(directory, chainId, transaction);
                WriteFile(path, Array.Empty<byte>());
                File.Delete(path);
            });
        }

        private void OpenDirectory(string directory)
        {
            Directory.CreateDirectory(directory);
            // A second client would resend transactions that this one reports as refused.
            _lock = new DirectoryLock(directory);
            foreach (string path in Directory.GetFiles(directory, "*.tx"))
            {
                byte[] data = File.ReadAllBytes(path);
                if (data.Length == 0) File.Delete(path);
                else MarkPending(Path.GetFileName(path).Split('.')[0], new SignedTransaction(data));
            }
        }

        private static string GetPath(string directory, string chainId, SignedTransaction transaction) =>
            Path.Combine(directory, $"{chainId}.{transaction.Id}.tx");

        private static void SaveFile(string path, byte[] data)
        {
            string temporaryPath = Path.ChangeExtension(path, "partial");
            WriteFile(temporaryPath, data);
            if (File.Exists(path)) File.Replace(temporaryPath, path, null);
            else File.Move(temporaryPath, path);
            // Journaling file systems commit the new name with the file.
            using var file = new FileStream(path, FileMode.Open, FileAccess.Write);
            file.Flush(flushToDisk: true);
        }

        private static void WriteFile(string path, byte[] data)
        {
            using var file = new FileStream(path, FileMode.Create, FileAccess.Write);
            file.Write(data, 0, data.Length);
            file.Flush(flushToDisk: true);
        }

        private bool TryRemove(string chainId, SignedTransaction transaction)
        {
            try
            {
                Remove(chainId, transaction);
                return true;
            }
            catch (MeterchainException)
            {
                return false;
            }
        }

        private void MarkPending(string chainId, SignedTransaction transaction)
        {
            var key = (chainId, transaction.Intent);
            if (!_pending.TryGetValue(key, out var group)) _pending[key] = group = new Dictionary<string, SignedTransaction>();
            group[transaction.Id] = transaction;
        }

        private void UseDirectory(Action<string> operation)
        {
            if (_directory is null) return;
            try
            {
                if (_isDisposed) throw new IOException("the client is closed");
                _lock?.RenewLock();
                operation(_directory);
            }
            catch (Exception cause) when (cause is IOException or UnauthorizedAccessException)
            {
                throw new MeterchainException("storage_failed", $"cannot use {_directory}: {cause.Message}", cause);
            }
        }
    }
}
