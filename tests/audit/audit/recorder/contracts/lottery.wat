;; Commits a ticket whose settlement returns 8 random bytes. It aborts or overflows for a quarter of them.
(module
  (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
  (import "meterchain" "set_return_value" (func $set_return_value (param i32 i32)))
  (import "meterchain" "defer_draw" (func $defer_draw (param i32 i32 i32 i32 i64)))
  (import "meterchain" "is_settlement" (func $is_settlement (result i32)))
  (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
  (import "meterchain" "abort" (func $abort (param i32)))
  (import "meterchain" "abort_overflow" (func $abort_overflow))
  (memory 1)
  (data (i32.const 0) "settle_bet")

  ;; Commits 1 or 2 tickets, by the lowest bit of its argument.
  (func (export "place_bet")
    (drop (call $read_args (i32.const 16) (i32.const 8)))
    (call $defer_draw (i32.const 0) (i32.const 10) (i32.const 16) (i32.const 8) (i64.const 200000))
    (if (i32.and (i32.load8_u (i32.const 16)) (i32.const 1))
      (then (call $defer_draw (i32.const 0) (i32.const 10) (i32.const 16) (i32.const 8) (i64.const 200000)))))

  (func (export "settle_bet")
    (if (i32.eqz (call $is_settlement)) (then (call $abort (i32.const 1))))
    (call $draw_random (i32.const 16) (i32.const 8))
    (if (i32.lt_u (i32.load8_u (i32.const 16)) (i32.const 32)) (then (call $abort (i32.const 2))))
    (if (i32.lt_u (i32.load8_u (i32.const 16)) (i32.const 64)) (then (call $abort_overflow)))
    (call $set_return_value (i32.const 16) (i32.const 8)))

  (@custom "meterchain.abi"
    "{\"version\": 1, \"tables\": [], \"errors\": [], \"events\": [], \"actions\": ["
    "  {\"name\": \"place_bet\", \"returns\": \"unit\", \"args\": [{\"name\": \"bet\", \"type\": \"u64\"}]},"
    "  {\"name\": \"settle_bet\", \"returns\": \"u64\", \"args\": [{\"name\": \"bet\", \"type\": \"u64\"}]}"
    "]}"))
