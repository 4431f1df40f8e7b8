;; Keeps each winner's balance in a row whose key is the encoded name.
;; Memory: the amount at 0, the winner at 8, and the balance at 64.
(module
  (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
  (import "meterchain" "get_row" (func $get_row (param i32 i32 i32 i32) (result i32)))
  (import "meterchain" "set_row" (func $set_row (param i32 i32 i32 i32)))
  (import "meterchain" "remove_row" (func $remove_row (param i32 i32)))
  (import "meterchain" "emit_event" (func $emit_event (param i32 i32 i32 i32)))
  (import "meterchain" "abort_overflow" (func $abort_overflow))
  (memory 1)
  (data (i32.const 100) "prize_paid")

  ;; It writes the wrapped sum and emits its event before it reports an overflow, so that the
  ;; node has something to discard.
  (func (export "pay_prize") (local $args_length i32) (local $key_length i32)
    (local.set $args_length (call $read_args (i32.const 0) (i32.const 41)))
    (local.set $key_length (i32.sub (local.get $args_length) (i32.const 8)))
    (drop (call $get_row (i32.const 8) (local.get $key_length) (i32.const 64) (i32.const 8)))
    (i64.store (i32.const 64) (i64.add (i64.load (i32.const 64)) (i64.load (i32.const 0))))
    (call $set_row (i32.const 8) (local.get $key_length) (i32.const 64) (i32.const 8))
    (call $emit_event (i32.const 100) (i32.const 10) (i32.const 0) (local.get $args_length))
    (if (i64.lt_u (i64.load (i32.const 64)) (i64.load (i32.const 0)))
      (then (call $abort_overflow))))

  (func (export "clear_balance")
    (call $remove_row (i32.const 8) (call $read_args (i32.const 8) (i32.const 33))))

  (@custom "meterchain.abi"
    "{\"version\": 1, \"tables\": [], \"errors\": [], \"actions\": ["
    "  {\"name\": \"pay_prize\", \"returns\": \"unit\", \"args\": ["
    "    {\"name\": \"amount\", \"type\": \"u64\"}, {\"name\": \"winner\", \"type\": \"name\"}]},"
    "  {\"name\": \"clear_balance\", \"returns\": \"unit\", \"args\": ["
    "    {\"name\": \"winner\", \"type\": \"name\"}]}"
    "], \"events\": ["
    "  {\"name\": \"prize_paid\", \"fields\": ["
    "    {\"name\": \"amount\", \"type\": \"u64\"}, {\"name\": \"winner\", \"type\": \"name\"}]}"
    "]}")
  (@custom "meterchain.topics" "{\"prize_paid\": [\"winner\"]}"))
