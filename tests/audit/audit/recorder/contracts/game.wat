;; Draws prizes, announces each in an event, and pays it with a call after the draw.
;; Memory: the amount at 0, then the arguments at 8. The amount and the winner form a prize.
(module
  (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
  (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
  (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
  (import "meterchain" "emit_event" (func $emit_event (param i32 i32 i32 i32)))
  (import "meterchain" "call_contract"
    (func $call_contract (param i32 i32 i32 i32 i32 i32) (result i32)))
  (memory 1)
  (data (i32.const 100) "prize_won")
  (data (i32.const 120) "pay_prize")
  (data (i32.const 140) "padding")

  ;; An amount has 62 bits, so about every eighth payment overflows a balance.
  (func $award_prize (local $prize_length i32)
    (local.set $prize_length (i32.add (i32.const 9) (i32.load8_u (i32.const 8))))
    (call $draw_random (i32.const 0) (i32.const 8))
    (i64.store (i32.const 0) (i64.shr_u (i64.load (i32.const 0)) (i64.const 2)))
    (call $emit_event (i32.const 100) (i32.const 9) (i32.const 0) (local.get $prize_length))
    (drop (call $call_contract
      (i32.add (local.get $prize_length) (i32.const 1)) (i32.load8_u (local.get $prize_length))
      (i32.const 120) (i32.const 9)
      (i32.const 0) (local.get $prize_length))))

  (func (export "draw_prizes")
    (drop (call $read_args (i32.const 8) (i32.const 66)))
    (call $reserve_fuel (i64.const 1000000))
    (call $award_prize)
    (call $award_prize))

  ;; Within a reservation, the charge for these bytes can exceed max_cpu_us and stay unpaid.
  (func (export "emit_padding")
    (call $reserve_fuel (i64.const 200000))
    (call $draw_random (i32.const 0) (i32.const 8))
    (call $emit_event (i32.const 140) (i32.const 7) (i32.const 1024) (i32.const 2048)))

  (@custom "meterchain.abi"
    "{\"version\": 1, \"tables\": [], \"errors\": [], \"actions\": ["
    "  {\"name\": \"draw_prizes\", \"returns\": \"unit\", \"args\": ["
    "    {\"name\": \"winner\", \"type\": \"name\"}, {\"name\": \"bank\", \"type\": \"name\"}]},"
    "  {\"name\": \"emit_padding\", \"returns\": \"unit\", \"args\": []}"
    "], \"events\": ["
    "  {\"name\": \"prize_won\", \"fields\": ["
    "    {\"name\": \"amount\", \"type\": \"u64\"}, {\"name\": \"winner\", \"type\": \"name\"}]},"
    "  {\"name\": \"padding\", \"fields\": ["
    "    {\"name\": \"data\", \"type\": {\"array\": {\"element\": \"u8\", \"length\": 2048}}}]}"
    "]}")
  (@custom "meterchain.topics" "{\"prize_won\": [\"winner\"]}"))
