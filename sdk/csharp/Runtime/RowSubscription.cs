using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Meterchain
{
    /// <summary>The rows of a query after the block at <see cref="Height"/>, and their difference from the last view.</summary>
    public sealed class RowView<TKey, TValue>
    {
        internal RowView() { }

        public long Height { get; internal set; }
        public long Incarnation { get; internal set; }
        public IReadOnlyList<Row<TKey, TValue>> Rows { get; internal set; } = Array.Empty<Row<TKey, TValue>>();
        public IReadOnlyList<Row<TKey, TValue>> Changed { get; internal set; } = Array.Empty<Row<TKey, TValue>>();
        public IReadOnlyList<Row<TKey, TValue>> Removed { get; internal set; } = Array.Empty<Row<TKey, TValue>>();

        /// <summary>Whether it is the first view, or blocks were skipped.</summary>
        public bool IsSnapshot { get; internal set; }

        /// <summary>Whether an upgrade is rebuilding the index. <see cref="Rows"/> are then the last known ones.</summary>
        public bool IsPaused { get; internal set; }
    }

    /// <summary>Keeps the rows of a query current.</summary>
    internal sealed class RowSubscription<TKey, TValue> : Subscription
    {
        private readonly Table<TKey, TValue> _table;
        private readonly Json _request;

        /// <summary>By id, in the query's order. <c>Text</c> is the JSON of the value.</summary>
        private readonly SortedDictionary<string, (string Text, Row<TKey, TValue> Row)> _rows;
        private (long Height, long Incarnation)? _position;
        private RowView<TKey, TValue>? _view;

        public RowSubscription(Transport transport, Table<TKey, TValue> table, RowQuery query) : base(transport)
        {
            _table = table;
            _request = Json.CreateObject(
                ("type", "subscribe_rows"),
                ("contract", table.Contract),
                ("table", table.Name),
                ("prefix", table.FormatPrefix(query.Prefix)),
                ("limit", (long?)query.Limit),
                ("reverse", query.Reverse));
            int direction = query.Reverse ? -1 : 1;
            _rows = new(Comparer<string>.Create((left, right) => direction * string.CompareOrdinal(left, right)));
        }

        public async Task<RowView<TKey, TValue>?> ReceiveViewAsync(CancellationToken cancellation)
        {
            while (await ReceiveMessageAsync(cancellation) is Json message)
            {
                switch (message["type"].GetString())
                {
                    case "subscribed" when _position?.Incarnation == Incarnation:
                        _position = (Math.Max(_position.Value.Height, message["next_height"].GetInt64() - 1), Incarnation);
                        break;
                    case "rows_paused" when _view?.IsPaused != true:
                        _position = null;
                        return _view = new() { Height = _view?.Height ?? 0, Incarnation = Incarnation, Rows = ListRows(), IsPaused = true };
                    case "rows":
                        RowView<TKey, TValue> view = ApplyUpdate(message);
                        _position = (view.Height, Incarnation);
                        bool isContinuation = _view?.Incarnation == Incarnation && !_view.IsPaused;
                        if (view.Changed.Count + view.Removed.Count > 0 || !isContinuation) return _view = view;
                        break;
                }
            }
            return null;
        }

        protected override Json CreateRequest() =>
            _request.Merge(Json.CreateObject(("after_height", _position?.Height), ("incarnation", _position?.Incarnation)));

        private List<Row<TKey, TValue>> ListRows() => _rows.Values.Select(entry => entry.Row).ToList();

        private RowView<TKey, TValue> ApplyUpdate(Json update)
        {
            bool isSnapshot = update["is_snapshot"].GetBoolean();
            var sent = update["rows"].Items.ToDictionary(row => row["id"].GetString());
            IEnumerable<string> removedIds = isSnapshot
                ? _rows.Keys.Where(id => !sent.ContainsKey(id))
                : update["removed"].Items.Select(id => id.GetString()).Where(_rows.ContainsKey);
            List<Row<TKey, TValue>> changed = new(), removed = new();
            foreach (string id in removedIds.OrderBy(id => id, _rows.Comparer).ToList())
            {
                removed.Add(_rows[id].Row);
                _rows.Remove(id);
            }
            foreach (string id in sent.Keys.OrderBy(id => id, _rows.Comparer))
            {
                (string Text, Row<TKey, TValue> Row) entry = (sent[id]["value"].ToString(), _table.ParseRow(sent[id]));
                if (_rows.TryGetValue(id, out var previous) && previous.Text == entry.Text) continue;
                _rows[id] = entry;
                changed.Add(entry.Row);
            }
            return new()
            {
                Height = update["height"].GetInt64(),
                Incarnation = Incarnation,
                Rows = ListRows(),
                Changed = changed,
                Removed = removed,
                IsSnapshot = isSnapshot,
            };
        }
    }
}
