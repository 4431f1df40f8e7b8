;; Schedules and cancels calls of its own action `fire_timer`. `TimerMode` in record.py names the modes.
;; Memory: the key at 16, the mode at 24, and the due slot at 25.
(module
  (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
  (import "meterchain" "get_slot" (func $get_slot (result i64)))
  (import "meterchain" "get_time_us" (func $get_time_us (result i64)))
  (import "meterchain" "abort" (func $abort (param i32)))
  (import "meterchain" "abort_overflow" (func $abort_overflow))
  (import "meterchain" "schedule_call" (func $schedule_call (param i32 i32 i64 i64 i32 i32)))
  (import "meterchain" "cancel_scheduled_call" (func $cancel_call (param i32 i32 i64) (result i32)))
  (memory 1)
  (data (i32.const 0) "fire_timer")

  (func $cancel (param $key i64)
    (drop (call $cancel_call (i32.const 0) (i32.const 10) (local.get $key))))

  (func $schedule
    (call $schedule_call (i32.const 0) (i32.const 10) (i64.load (i32.const 16))
      (i64.load (i32.const 25)) (i32.const 16) (i32.const 9)))

  (func (export "set_timer")
    (drop (call $read_args (i32.const 16) (i32.const 17)))
    (if (i32.load8_u (i32.const 24))
      (then (call $schedule))
      (else (call $cancel (i64.load (i32.const 16))))))

  (func (export "fire_timer") (local $mode i32) (local $is_failing i32)
    (drop (call $read_args (i32.const 16) (i32.const 9)))
    (drop (call $get_time_us))
    (local.set $mode (i32.load8_u (i32.const 24)))
    (local.set $is_failing (i64.eqz (i64.rem_u (call $get_slot) (i64.const 3))))
    ;; Each mode from 2 on cancels the next key, so that a failure has something to discard.
    (if (i32.ge_u (local.get $mode) (i32.const 2))
      (then (call $cancel (i64.add (i64.load (i32.const 16)) (i64.const 1)))))
    (if (i32.and (local.get $is_failing) (i32.eq (local.get $mode) (i32.const 2)))
      (then (call $abort (i32.const 1))))
    (if (i32.and (local.get $is_failing) (i32.eq (local.get $mode) (i32.const 3)))
      (then (call $abort_overflow)))
    (if (i32.eq (local.get $mode) (i32.const 4))
      (then (i32.store8 (i32.const 24) (i32.const 1)) (call $schedule)))))
