using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Meterchain;
using Meterchain.Contracts;

/// <summary>The conformance driver of the C# client; see <c>cases/driver.py</c>.</summary>
internal sealed class Driver
{
    private static readonly ArcadeContract Arcade = new();
    private static readonly ProbeContract Probe = new();
    private static readonly Codec Everything = Probe.EverythingTable.Value;

    private readonly Lazy<Client> _client;
    private CancellationTokenSource _calls = new();
    private Func<Task<Json>>? _readFeed;

    private Driver(Json options) => _client = new(() => new Client(options["urls"].Items.Select(url => url.GetString()), new ClientOptions
    {
        ChainId = FindString(options["chain_id"]),
        OutboxDirectory = FindString(options["outbox"]),
        Lifetime = ParseSeconds(options["lifetime"]),
        ResponseTimeout = ParseSeconds(options["response_timeout"]),
        RetryTimeout = ParseSeconds(options["retry_timeout"]),
        FeedBufferBytes = options["feed_buffer_bytes"].GetInt64(),
    }));

    private Client Client => _client.Value;

    private static void Main(string[] arguments)
    {
        var driver = new Driver(Json.Parse(arguments[0]));
        Console.SetOut(new StreamWriter(Console.OpenStandardOutput(), new UTF8Encoding(false)) { AutoFlush = true });
        while (Console.ReadLine() is string line) _ = driver.AnswerRequestAsync(Json.Parse(line));
    }

    private static string? FindString(Json json) => json.IsNull ? null : json.GetString();

    private static long? FindInteger(Json json) => json.IsNull ? null : json.GetInt64();

    private static TimeSpan ParseSeconds(Json json) => TimeSpan.FromSeconds(double.Parse(json.ToString()));

    private static SecretKey ParseKey(Json json) => SecretKey.FromHex(json.GetString());

    private static SignedTransaction ParseTransaction(Json json) => new(Convert.FromBase64String(json["transaction"].GetString()));

    private static Json FormatTransaction(SignedTransaction transaction) =>
        Json.CreateObject(("id", transaction.Id), ("transaction", Convert.ToBase64String(transaction.Data)));

    private static Json FormatList<T>(IEnumerable<T> items, Func<T, Json> format) => Json.CreateArray(items.Select(format));

    private static Json FormatScores(IEnumerable<Row<(byte, byte), uint>> rows) =>
        FormatList(rows, row => Json.CreateArray(new Json[] { (long)row.Key.Item2, (long)row.Value }));

    private static Json FormatEvent(ProbeContract.Scored data) => Probe.ScoredEvent.Data.Encode(data).Json;

    private static Json FormatValue(Call call, Receipt receipt, int index) => call is Call<Unit> unitCall
        ? Codec.Unit.Encode(unitCall.GetReturnValue(receipt, index)).Json
        : Everything.Encode(((Call<ProbeContract.Everything>)call).GetReturnValue(receipt, index)).Json;

    private static Call[] CreateCalls(Json request) => request["calls"].Items.Select(CreateCall).ToArray();

    private static Call CreateCall(Json call)
    {
        Json args = call["args"];
        return call["action"].GetString() switch
        {
            "transfer" => Arcade.Transfer(args["to"].GetString(), ulong.Parse(args["amount"].GetString())),
            "set_score" => new ProbeContract(call["contract"].GetString())
                .SetScore((byte)args["board"].GetInt64(), (byte)args["player"].GetInt64(), (uint)args["score"].GetInt64()),
            "set_note" => Probe.SetNote(args["text"].GetString()),
            _ => Probe.Echo(Everything.Parse<ProbeContract.Everything>(args["value"])),
        };
    }

    private static SignedTransaction SignOffline(Json request)
    {
        static Call CreateRawCall(Json call)
        {
            byte[] args = Binary.ParseHex(call.Items[2].GetString());
            return new Call<Unit>(call.Items[0].GetString(), call.Items[1].GetString(), FindString(call.Items[3]), Codec.Unit, ("args", Codec.Bytes(args.Length), args));
        }
        return new Transaction(request["account"].GetString(), request["calls"].Items.Select(CreateRawCall).ToList())
        {
            MaxCpuUs = request["max_cpu_us"].GetInt64(),
            ExpirySlot = request["expiry_slot"].GetInt64(),
            Incarnation = request["incarnation"].GetInt64(),
            Sponsor = FindString(request["sponsor"]),
            Salt = ulong.Parse(request["salt"].GetString()),
        }.Sign(request["chain_id"].GetString(), request["keys"].Items.Select(ParseKey).ToList());
    }

    private static async Task<List<T>> CollectItemsAsync<T>(Feed<T> feed) where T : class
    {
        var items = new List<T>();
        await foreach (T item in feed) items.Add(item);
        return items;
    }

    private static Json FormatError(Exception error)
    {
        (string kind, SignedTransaction? transaction) = error switch
        {
            AbiException => ("abi", null),
            ApiException => ("api", null),
            ExecutionException => ("execution", null),
            PendingTransactionException pending => ("pending", pending.Transaction),
            UnknownOutcomeException unknown => ("unknown_outcome", unknown.Transaction),
            OperationCanceledException => ("canceled", null),
            _ => ("other", (SignedTransaction?)null),
        };
        return Json.CreateObject(
            ("kind", kind),
            ("code", (error as MeterchainException)?.Code),
            ("message", error.ToString()),
            ("is_final", error is ExecutionException { IsFinal: true }),
            ("transaction", transaction is null ? Json.Null : FormatTransaction(transaction)));
    }

    private async Task AnswerRequestAsync(Json request)
    {
        (string, Json) answer;
        try
        {
            answer = ("result", await RunOperationAsync(request));
        }
        catch (Exception error)
        {
            answer = ("error", FormatError(error));
        }
        Console.WriteLine(Json.CreateObject(("id", request["id"]), answer));
    }

    private async Task<Signer> GetSignerAsync(Json request) => request["keys"].IsNull
        ? await Client.GetDevnetSignerAsync(request["account"].GetString())
        : new Signer(request["account"].GetString(), request["keys"].Items.Select(ParseKey).ToArray());

    private Json OpenFeed<T>(Feed<T> feed, Func<T, Json> format) where T : class
    {
        _readFeed = async () => await feed.MoveNextAsync() ? format(feed.Current) : Json.Null;
        return Json.Null;
    }

    private Json OpenBlockFeed<T>(Feed<Block<T>> feed, Func<T, Json> format) =>
        OpenFeed(feed, block => Json.CreateObject(("height", block.Height), ("cursor", block.Cursor), ("items", FormatList(block.Items, format))));

    private async Task<Json> RunOperationAsync(Json request)
    {
        long? board = FindInteger(request["board"]);
        var terms = new SendOptions { Sponsor = FindString(request["sponsor"]), MaxCpuUs = FindInteger(request["max_cpu_us"]) };
        var query = new RowQuery
        {
            Prefix = board is null ? null : new object[] { board },
            Limit = (int?)FindInteger(request["limit"]),
            Reverse = !request["reverse"].IsNull,
        };
        var feedOptions = new BlockFeedOptions
        {
            Sender = FindString(request["sender"]),
            Topic = board?.ToString(),
            After = FindString(request["after"]),
            FromHeight = FindInteger(request["from_height"]),
            ToHeight = FindInteger(request["to_height"]),
        };
        switch (request["operation"].GetString())
        {
            case "sign_message":
                return Binary.FormatHex(ParseKey(request["key"]).SignMessage(Binary.ParseHex(request["message"].GetString())));
            case "sign_offline":
                return FormatTransaction(SignOffline(request));
            case "send":
                Call[] calls = CreateCalls(request);
                Receipt receipt = await Client.SendCallsAsync(await GetSignerAsync(request), calls, terms, _calls.Token);
                return Json.CreateObject(
                    ("id", receipt.Id),
                    ("height", receipt.Height),
                    ("values", Json.CreateArray(calls.Select((call, index) => FormatValue(call, receipt, index)))),
                    ("events", FormatList(Probe.ScoredEvent.GetEvents(receipt), FormatEvent)));
            case "sign":
                SignedTransaction? replaces = request["replaces"].IsNull ? null : ParseTransaction(request["replaces"]);
                return FormatTransaction(await Client.SignCallsAsync(await GetSignerAsync(request), CreateCalls(request), terms, replaces));
            case "submit":
                TimeSpan? timeout = request["timeout"].IsNull ? null : ParseSeconds(request["timeout"]);
                return (await Client.SubmitTransactionAsync(ParseTransaction(request["transaction"]), timeout)).Id;
            case "list_pending":
                return FormatList(await Client.ListPendingTransactionsAsync(), FormatTransaction);
            case "discard":
                await Client.DiscardTransactionAsync(ParseTransaction(request["transaction"]));
                return Json.Null;
            case "cancel_calls":
                Interlocked.Exchange(ref _calls, new CancellationTokenSource()).Cancel();
                return Json.Null;
            case "simulate":
                return (await Client.SimulateCallsAsync(request["account"].GetString(), CreateCalls(request))).Outcome;
            case "call_view":
                return Everything.Encode(await Client.CallViewAsync(Probe.ViewEcho(Everything.Parse<ProbeContract.Everything>(request["value"])))).Json;
            case "create_session":
                var session = new SessionOptions { Key = SecretKey.Generate(), Sponsor = terms.Sponsor };
                await Client.CreateSessionAsync(await GetSignerAsync(request), request["calls"].Items.Select(call => call.GetString()).ToList(), session);
                return session.Key.ToHex();
            case "remove_key":
                return (await Client.RemoveKeyAsync(await GetSignerAsync(request), ParseKey(request["key"]).PublicKey)).Id;
            case "get_balance":
                return (await Client.GetRowAsync(Arcade.BalancesTable, request["account"].GetString()))?.Value.ToString();
            case "get_note":
                return (await Client.GetRowAsync(Probe.NotesTable, request["key"].GetString()))?.Value;
            case "scan_scores":
                return FormatScores(await CollectItemsAsync(Client.ScanRows(Probe.ScoresTable, query)));
            case "scan_accounts":
                return FormatList(await CollectItemsAsync(Client.ScanRows(Arcade.BalancesTable, query)), row => row.Key);
            case "subscribe_events":
                return OpenBlockFeed(Client.SubscribeEvents(Probe.ScoredEvent, feedOptions), FormatEvent);
            case "subscribe_blocks":
                return OpenBlockFeed(Client.SubscribeBlocks(feedOptions), item => item.Id);
            case "watch_scores":
                return OpenFeed(Client.WatchRows(Probe.ScoresTable, query), view => Json.CreateObject(
                    ("height", view.Height), ("rows", FormatScores(view.Rows)), ("changed", FormatScores(view.Changed)), ("removed", FormatScores(view.Removed))));
            case "watch_balance":
                query.Prefix = new object[] { request["account"].GetString() };
                return OpenFeed(Client.WatchRows(Arcade.BalancesTable, query), view => Json.CreateObject(("rows", FormatList(view.Rows, row => row.Value.ToString()))));
            case "read_feed":
                return await _readFeed!();
            default:
                throw new ArgumentException($"unknown operation {request["operation"]}");
        }
    }
}
