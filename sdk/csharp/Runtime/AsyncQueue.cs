using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;

namespace Meterchain
{
    /// <summary>An unbounded queue with one consumer, for use on the client's scheduler.</summary>
    internal sealed class AsyncQueue<T>
    {
        private readonly Queue<T> _items = new();
        private TaskCompletionSource<bool>? _arrival;

        public void Enqueue(T item)
        {
            _items.Enqueue(item);
            _arrival?.TrySetResult(true);
        }

        public async Task<T> DequeueAsync(CancellationToken cancellation)
        {
            cancellation.ThrowIfCancellationRequested();
            while (_items.Count == 0)
            {
                _arrival = Tasks.CreateSource<bool>();
                await _arrival.Task.WaitUnlessCanceledAsync(cancellation);
            }
            return _items.Dequeue();
        }
    }

    internal static class Tasks
    {
        public static TaskCompletionSource<T> CreateSource<T>() => new(TaskCreationOptions.RunContinuationsAsynchronously);

        /// <summary>Ends the wait, but not <paramref name="task"/>, upon <paramref name="cancellation"/>.</summary>
        public static async Task<T> WaitUnlessCanceledAsync<T>(this Task<T> task, CancellationToken cancellation)
        {
            var canceled = CreateSource<T>();
            using (cancellation.Register(() => canceled.TrySetCanceled(cancellation))) return await await Task.WhenAny(task, canceled.Task);
        }

        public static CancellationTokenSource CreateDeadline(TimeSpan timeout, CancellationToken cancellation)
        {
            var deadline = CancellationTokenSource.CreateLinkedTokenSource(cancellation);
            deadline.CancelAfter(timeout);
            return deadline;
        }
    }
}
