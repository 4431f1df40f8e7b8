// Host functions; only those called are imported.
// AssemblyScript names the import module after this file.

export declare function read_args(output: usize, capacity: i32): i32;
export declare function set_return_value(value: usize, value_len: i32): void;
export declare function get_sender(output: usize, capacity: i32): i32;
export declare function has_account(name: usize, name_len: i32): bool;
export declare function get_time_us(): u64;
export declare function get_cpu_us(): u64;
export declare function reserve_fuel(fuel: u64): void;
export declare function draw_random(output: usize, length: i32): void;
export declare function get_row(key: usize, key_len: i32, output: usize, capacity: i32): i32;
export declare function set_row(key: usize, key_len: i32, value: usize, value_len: i32): void;
export declare function emit_event(name: usize, name_len: i32, data: usize, data_len: i32): void;
export declare function abort(code: u32): void;
export declare function abort_overflow(): void;
