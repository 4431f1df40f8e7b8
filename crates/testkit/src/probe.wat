;; Interprets the `Step`s of probe.rs.
;; Memory: 0 action name, 8 checksum, 16 result of the step, 512 callee name, 1024 script.
(module
  (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
  (import "meterchain" "set_return_value" (func $set_return_value (param i32 i32)))
  (import "meterchain" "get_time_us" (func $get_time_us (result i64)))
  (import "meterchain" "get_cpu_us" (func $get_cpu_us (result i64)))
  (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
  (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
  (import "meterchain" "get_block_seed" (func $get_block_seed (param i64 i32)))
  (import "meterchain" "get_row" (func $get_row (param i32 i32 i32 i32) (result i32)))
  (import "meterchain" "set_row" (func $set_row (param i32 i32 i32 i32)))
  (import "meterchain" "remove_row" (func $remove_row (param i32 i32)))
  (import "meterchain" "get_next_key" (func $get_next_key (param i32 i32 i32 i32 i32 i32) (result i32)))
  (import "meterchain" "emit_event" (func $emit_event (param i32 i32 i32 i32)))
  (import "meterchain" "abort" (func $abort (param i32)))
  (import "meterchain" "abort_overflow" (func $abort_overflow))
  (import "meterchain" "call_contract" (func $call_contract (param i32 i32 i32 i32 i32 i32) (result i32)))
  (import "meterchain" "read_call_result" (func $read_call_result (param i32 i32) (result i32)))
  (memory 1)
  (data (i32.const 0) "run")
  (data (i32.const 512) "callee")
  (func (export "run")
    (local $cursor i32) (local $end i32) (local $length i32)
    (local $operand_address i32) (local $operand i64) (local $value i64)
    (local.set $cursor (i32.const 1024))
    (local.set $end (i32.add (i32.const 1024) (call $read_args (i32.const 1024) (i32.const 64000))))
    (loop $next_step
      (if (i32.ge_u (local.get $cursor) (local.get $end))
        (then (return (call $set_return_value (i32.const 8) (i32.const 8)))))
      (local.set $operand_address (i32.add (local.get $cursor) (i32.const 1)))
      (local.set $operand (i64.load (local.get $operand_address)))
      (local.set $cursor (i32.add (local.get $cursor) (i32.const 9)))
      (i64.store (i32.const 16) (i64.const 0))
      (block $mix (block $call_nested (block $skip_if_below (block $read_seed (block $trap (block $overflow
      (block $abort (block $emit_event (block $get_next_key (block $remove_row (block $get_row (block $set_row
      (block $run_loop (block $draw (block $reserve (block $read_cpu (block $read_time
        (br_table
          $read_time $read_cpu $reserve $draw $run_loop $set_row $get_row $remove_row $get_next_key
          $emit_event $abort $overflow $trap $read_seed $skip_if_below $call_nested
          (i32.load8_u (i32.sub (local.get $cursor) (i32.const 9)))))
        ;; read_time
        (i64.store (i32.const 16) (call $get_time_us))
        (br $mix))
        ;; read_cpu
        (i64.store (i32.const 16) (call $get_cpu_us))
        (br $mix))
        ;; reserve
        (call $reserve_fuel (local.get $operand))
        (br $next_step))
        ;; draw
        (call $draw_random (i32.const 16) (i32.wrap_i64 (local.get $operand)))
        (i64.store (i32.const 16) (i64.load8_u (i32.const 16)))
        (br $mix))
        ;; run_loop
        (loop $iteration
          (br_if $next_step (i64.eqz (local.get $operand)))
          (local.set $operand (i64.sub (local.get $operand) (i64.const 1)))
          (br $iteration)))
        ;; set_row
        (call $set_row (local.get $operand_address) (i32.const 1) (i32.const 8) (i32.const 8))
        (br $next_step))
        ;; get_row
        (drop (call $get_row (local.get $operand_address) (i32.const 1) (i32.const 16) (i32.const 8)))
        (br $mix))
        ;; remove_row
        (call $remove_row (local.get $operand_address) (i32.const 1))
        (br $next_step))
        ;; get_next_key
        (drop (call $get_next_key (i32.const 0) (i32.const 0)
          (local.get $operand_address) (i32.const 1) (i32.const 16) (i32.const 8)))
        (br $mix))
        ;; emit_event
        (call $emit_event (i32.const 0) (i32.const 3) (i32.const 8) (i32.const 8))
        (br $next_step))
        ;; abort
        (call $abort (i32.wrap_i64 (local.get $operand))))
        ;; overflow
        (call $abort_overflow))
        ;; trap
        (unreachable))
        ;; read_seed
        (call $get_block_seed (local.get $operand) (i32.const 16))
        (br $mix))
        ;; skip_if_below
        (br_if $next_step (i64.ge_u (local.get $value) (local.get $operand)))
        (local.set $cursor (i32.add (local.get $cursor) (i32.const 9)))
        (br $next_step))
        ;; call_nested
        (local.set $length (i32.mul (i32.wrap_i64 (local.get $operand)) (i32.const 9)))
        (drop (call $call_contract (i32.const 512) (i32.const 6) (i32.const 0) (i32.const 3)
          (local.get $cursor) (local.get $length)))
        (drop (call $read_call_result (i32.const 16) (i32.const 8)))
        (local.set $cursor (i32.add (local.get $cursor) (local.get $length))))
      (local.set $value (i64.load (i32.const 16)))
      (i64.store (i32.const 8) (i64.add (i64.mul (i64.load (i32.const 8)) (i64.const 31)) (local.get $value)))
      (br $next_step))))
