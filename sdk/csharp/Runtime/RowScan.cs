using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;

namespace Meterchain
{
    /// <summary>Reads the pages of a query, all as of one block.</summary>
    internal sealed class RowScan<TKey, TValue>
    {
        private const int MaxPageSize = 1_000;

        private readonly Transport _transport;
        private readonly Table<TKey, TValue> _table;
        private readonly string _path;
        private readonly Queue<Json> _page = new();
        private int _remainingCount;
        private long? _height;
        private long? _incarnation;
        private string? _cursor;

        public RowScan(Transport transport, Table<TKey, TValue> table, RowQuery query, long? height)
        {
            (_transport, _table, _height, _remainingCount) = (transport, table, height, query.Limit ?? int.MaxValue);
            _path = $"{table.RowsPath}?prefix={Uri.EscapeDataString(table.FormatPrefix(query.Prefix).ToString())}&reverse={(Json)query.Reverse}";
        }

        /// <summary>Returns null after the last row.</summary>
        public async Task<Row<TKey, TValue>?> ReadRowAsync(CancellationToken cancellation)
        {
            while (_page.Count == 0 && _remainingCount > 0)
            {
                string path = $"{_path}&limit={Math.Min(_remainingCount, MaxPageSize)}"
                    + (_height is null ? "" : $"&height={_height}")
                    + (_cursor is null ? "" : $"&cursor={_cursor}");
                Response response = await _transport.RequestAsync(path, null, cancellation);
                if ((_incarnation ??= response.Incarnation) != response.Incarnation)
                    throw new MeterchainException("branch_abandoned", $"a recovery may have abandoned the block at height {_height}");
                foreach (Json row in response.Body["rows"].Items) _page.Enqueue(row);
                _height = response.Body["height"].GetInt64();
                _cursor = response.Body["next_cursor"].IsNull ? null : response.Body["next_cursor"].GetString();
                _remainingCount = _cursor is null ? 0 : _remainingCount - _page.Count;
            }
            return _page.Count > 0 ? _table.ParseRow(_page.Dequeue()) : null;
        }
    }
}
