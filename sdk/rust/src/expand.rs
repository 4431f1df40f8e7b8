//! The code that the attributes and derives generate.

#[doc(hidden)]
#[macro_export]
macro_rules! __declare_in_abi {
    ($declaration:expr) => {
        $crate::__declare_in_abi!("meterchain.abi", $declaration);
    };
    ($section:literal, $declaration:expr) => {
        const _: () = {
            const __DECLARATION: $crate::abi::Declaration = $declaration;
            #[$crate::__export(link_section = $section)]
            #[allow(dead_code)]
            static __JSON: [u8; __DECLARATION.get_json_length()] = __DECLARATION.to_json();
        };
    };
}

#[doc(hidden)]
#[macro_export]
macro_rules! __expand_action {
    ($($item:tt)*) => { $crate::__expand_function!(false $($item)*); };
}

#[doc(hidden)]
#[macro_export]
macro_rules! __expand_view {
    ($($item:tt)*) => { $crate::__expand_function!(true $($item)*); };
}

#[doc(hidden)]
#[macro_export]
macro_rules! __expand_function {
    (
        $is_view:literal $action:literal $symbol:literal
        $(#[$attribute:meta])* $visibility:vis fn $name:ident($($parameters:tt)*) $body:block
    ) => {
        $crate::__expand_function!($is_view $action $symbol $visibility fn $name($($parameters)*) -> () {});
    };
    (
        $is_view:literal $action:literal $symbol:literal
        $(#[$attribute:meta])*
        $visibility:vis fn $name:ident($($parameter:ident: $parameter_type:ty),* $(,)?)
            -> $output:ty $body:block
    ) => {
        // A struct with braces shares no namespace with the function of the same name.
        #[doc(hidden)]
        #[allow(non_camel_case_types, dead_code)]
        $visibility struct $name {}

        #[allow(dead_code)]
        impl $name {
            /// Returns a call of this action with the given arguments.
            $visibility fn call(
                $($parameter: $parameter_type),*
            ) -> $crate::Call<<$output as $crate::ActionOutput>::Value> {
                $crate::Call::new($action).set_view($is_view)$(.with_argument(&$parameter))*
            }

            #[$crate::__export(export_name = $symbol)]
            extern "C" fn run_export() {
                $crate::__declare_in_abi!("meterchain.maps", $crate::abi::Declaration::Maps(
                    concat!("arguments of ", $action),
                    $crate::abi::Type::Struct(
                        $action,
                        &[$((stringify!($parameter), <$parameter_type as $crate::Data>::TYPE)),*],
                    ),
                ));
                if $is_view {
                    $crate::enter_view();
                }
                $crate::read_arguments(|mut input| {
                    let input = &mut input;
                    $(let $parameter = $crate::decode_argument::<$parameter_type>(input);)*
                    $crate::finish_arguments(input);
                    $crate::return_output(Self::FUNCTION($($parameter),*));
                });
            }

            // A parameter with the function's name would shadow it in `run_export`.
            const FUNCTION: fn($($parameter_type),*) -> $output = $name;
        }

        $crate::__declare_in_abi!($crate::abi::Declaration::Action(
            $action,
            &[$((stringify!($parameter), <$parameter_type as $crate::Data>::TYPE)),*],
            <<$output as $crate::ActionOutput>::Value as $crate::Data>::TYPE,
            $is_view,
        ));
    };
    ($($item:tt)*) => {
        compile_error!("#[action] and #[view] need a non-generic function with `name: Type` parameters");
    };
}

#[doc(hidden)]
#[macro_export]
macro_rules! __expand_table {
    (
        @declare $is_ordered:literal $identity:expr;
        $(#[$attribute:meta])* $visibility:vis const $name:ident: $table_type:ty = $table:expr;
    ) => {
        $(#[$attribute])*
        $visibility const $name: $table_type = <$table_type>::declare(
            $table,
            $crate::TableAttribute {
                is_ordered: $is_ordered,
                identity: $identity,
                foreign_guard: $crate::__guard_in_dependency!(
                    "use of the table ", stringify!($name),
                    " of another project; invoke that project's views and actions with `::call`"
                ),
            },
        );
        $crate::__declare_in_abi!($name.get_declaration());
        $crate::__declare_in_abi!("meterchain.tables", $name.get_row_declaration());
        $crate::__declare_in_abi!("meterchain.maps", $name.get_declaration().describe_maps());
    };
    (
        $build_action:literal $is_ordered:literal $identity:expr;
        $(#[$attribute:meta])*
        $visibility:vis const $name:ident: IndexedTable<$key:ty, $value:ty $(,)?> = $table:expr;
    ) => {
        $crate::__expand_table!(
            @declare $is_ordered $identity;
            $(#[$attribute])* $visibility const $name: IndexedTable<$key, $value> = $table;
        );
        $crate::__declare_in_abi!("meterchain.tables", $crate::abi::Declaration::Indexes(
            $name.get_table_name(),
            $build_action,
            &$name.list_index_declarations::<{ $name.count_indexes() }>(),
        ));
        const _: () = {
            #[$crate::__export(export_name = $build_action)]
            #[allow(dead_code)]
            extern "C" fn __build_indexes() {
                $crate::read_arguments(|mut input| {
                    let step_count = $crate::decode_argument(&mut input);
                    $crate::finish_arguments(input);
                    $crate::return_output($name.build_indexes(step_count));
                });
            }
        };
    };
    (
        $build_action:literal $is_ordered:literal $identity:expr;
        $(#[$attribute:meta])* $visibility:vis const $name:ident: $table_type:ty = $table:expr;
    ) => {
        $crate::__expand_table!(
            @declare $is_ordered $identity; $(#[$attribute])* $visibility const $name: $table_type = $table;
        );
        const _: () = assert!(
            !<$table_type>::IS_INDEXED,
            "#[table] needs the type `IndexedTable<K, V>` without a path or an alias"
        );
    };
    ($($item:tt)*) => {
        compile_error!("#[table] needs `const NAME: Table<K, V> = Table::new(\"name\");`");
    };
}

/// Evaluates to `None`, or in a contract project that another one depends on to a function that
/// calls an import named by the arguments. No module with that import is valid, and only one that
/// can reach the call has it.
#[doc(hidden)]
#[macro_export]
macro_rules! __guard_in_dependency {
    ($($message:expr),+) => {{
        let guard: ::core::option::Option<fn()> = ::core::option::Option::None;
        $crate::__keep_in_dependency! {
            #[cfg(target_arch = "wasm32")]
            let guard: ::core::option::Option<fn()> = {
                #[link(wasm_import_module = "meterchain")]
                unsafe extern "C" {
                    #[link_name = concat!($($message),+)]
                    safe fn refuse_foreign_declaration();
                }
                let _ = guard;
                ::core::option::Option::Some(|| refuse_foreign_declaration())
            };
        }
        guard
    }};
}

/// Finds `#[data(default)]` among a field's attributes.
#[doc(hidden)]
#[macro_export]
macro_rules! __expand_default {
    (@describe $field_type:ty;) => { $crate::abi::FieldDefault::None };
    (@describe $field_type:ty; [data(default)] $($rest:tt)*) => { $crate::abi::FieldDefault::Zero };
    (@describe $field_type:ty; [data(default = $value:expr)] $($rest:tt)*) => {{
        let value: $field_type = $value;
        #[allow(clippy::cast_sign_loss, clippy::cast_lossless, clippy::unnecessary_cast)]
        $crate::abi::FieldDefault::Scalar(value as u128)
    }};
    (@decode $input:ident;) => { $crate::Data::decode($input)? };
    (@decode $input:ident; [data(default)] $($rest:tt)*) => {
        if $input.is_empty() { ::core::default::Default::default() } else { $crate::Data::decode($input)? }
    };
    (@decode $input:ident; [data(default = $value:expr)] $($rest:tt)*) => {
        if $input.is_empty() { const { $value } } else { $crate::Data::decode($input)? }
    };
    (@$mode:ident $argument:tt; [data $($other:tt)*] $($rest:tt)*) => {
        compile_error!("expected `#[data(default)]` or `#[data(default = VALUE)]`")
    };
    (@$mode:ident $argument:tt; $other_attribute:tt $($rest:tt)*) => {
        $crate::__expand_default!(@$mode $argument; $($rest)*)
    };
}

#[doc(hidden)]
#[macro_export]
macro_rules! __declare_contract_code {
    ($name:ident $(, $field_type:ty)*) => {
        const HAS_CONTRACT_CODE: bool = {
            #[allow(unused_imports)]
            use $crate::type_probes::WithoutDeref as _;
            $crate::type_probes::DerefProbe::<$name>::IS_DEREF
                $(|| <$field_type as $crate::Data>::HAS_CONTRACT_CODE)*
        };
    };
}

#[doc(hidden)]
#[macro_export]
macro_rules! __expand_data {
    (
        $(#[$attribute:meta])* $visibility:vis struct $name:ident {
            $($(#$field_attribute:tt)* $field_visibility:vis $field:ident: $field_type:ty),+
            $(,)?
        }
    ) => {
        impl $crate::Data for $name {
            const TYPE: $crate::abi::Type = $crate::abi::Type::Struct(
                stringify!($name),
                &[$((stringify!($field), <$field_type as $crate::Data>::TYPE)),+],
            );

            $crate::__declare_contract_code!($name $(, $field_type)+);

            const FIELD_DEFAULTS: &'static [$crate::abi::FieldDefault] =
                &[$($crate::__expand_default!(@describe $field_type; $($field_attribute)*)),+];

            #[inline]
            fn encode(&self, output: &mut $crate::prelude::Vec<u8>) {
                $($crate::Data::encode(&self.$field, output);)+
            }

            #[inline]
            fn decode(input: &mut &[u8]) -> ::core::option::Option<Self> {
                Some(Self { $($field: $crate::Data::decode(input)?),+ })
            }

            #[inline]
            fn from_row_bytes(mut bytes: &[u8]) -> ::core::option::Option<Self> {
                let input = &mut bytes;
                let row = Self {
                    $($field: $crate::__expand_default!(@decode input; $($field_attribute)*)),+
                };
                input.is_empty().then_some(row)
            }
        }
    };
    (
        $(#[$attribute:meta])* $visibility:vis enum $name:ident {
            $($(#[$variant_attribute:meta])* $variant:ident),+ $(,)?
        }
    ) => {
        impl $crate::Data for $name {
            const TYPE: $crate::abi::Type =
                $crate::abi::Type::Enum(stringify!($name), &[$(stringify!($variant)),+]);

            $crate::__declare_contract_code!($name);

            fn encode(&self, output: &mut $crate::prelude::Vec<u8>) {
                output.push(match self { $(Self::$variant => Self::$variant as u8),+ });
            }

            fn decode(input: &mut &[u8]) -> ::core::option::Option<Self> {
                let tag = <u8 as $crate::Data>::decode(input)?;
                [$(Self::$variant),+].into_iter().nth(usize::from(tag))
            }
        }

        const _: () = assert!([$($name::$variant),+].len() <= 256, "more than 256 variants");
    };
    (
        $(#[$attribute:meta])* $visibility:vis enum $name:ident {
            $(
                $(#[$variant_attribute:meta])* $variant:ident
                $(($($(#[$element_attribute:meta])* $element_type:ty),+ $(,)?))?
                $({ $($(#[$field_attribute:meta])* $field:ident: $field_type:ty),+ $(,)? })?
            ),+ $(,)?
        }
    ) => {
        const _: () = {
            // The representation limits the variants to 256.
            #[repr(u8)]
            enum __Tag { $($variant),+ }

            #[allow(irrefutable_let_patterns)]
            impl $crate::Data for $name {
                const TYPE: $crate::abi::Type = $crate::abi::Type::DataEnum(
                    stringify!($name),
                    &[$((
                        stringify!($variant),
                        $crate::__expand_variant!(
                            @type $variant $(($($element_type),+))? $({ $($field: $field_type),+ })?
                        ),
                    )),+],
                );

                $crate::__declare_contract_code!($name $($($(, $element_type)+)? $($(, $field_type)+)?)+);

                fn encode(&self, output: &mut $crate::prelude::Vec<u8>) {
                    output.push(match self { $(Self::$variant { .. } => __Tag::$variant as u8),+ });
                    $(
                        $($crate::__expand_variant!(@encode self output $variant [] $($element_type,)+);)?
                        $(if let Self::$variant { $($field),+ } = self {
                            $($crate::Data::encode($field, output);)+
                        })?
                    )+
                }

                fn decode(input: &mut &[u8]) -> ::core::option::Option<Self> {
                    let tag = <u8 as $crate::Data>::decode(input)?;
                    $(if tag == __Tag::$variant as u8 {
                        return Some(Self::$variant
                            $(($(<$element_type as $crate::Data>::decode(input)?),+))?
                            $({ $($field: $crate::Data::decode(input)?),+ })?
                        );
                    })+
                    None
                }
            }
        };
    };
    ($($item:tt)*) => {
        compile_error!(
            "this derive needs a non-generic struct with at least one named field, \
             or a non-generic enum without explicit values"
        );
    };
}

#[doc(hidden)]
#[macro_export]
macro_rules! __expand_variant {
    (@type $variant:ident) => { None };
    (@type $variant:ident ($element_type:ty)) => { Some(<$element_type as $crate::Data>::TYPE) };
    (@type $variant:ident ($($element_type:ty),+)) => {
        Some($crate::abi::Type::Tuple(&[$(<$element_type as $crate::Data>::TYPE),+]))
    };
    (@type $variant:ident { $($field:ident: $field_type:ty),+ }) => {
        Some($crate::abi::Type::Struct(
            stringify!($variant),
            &[$((stringify!($field), <$field_type as $crate::Data>::TYPE)),+],
        ))
    };
    // Hygiene makes the `element` of each step a distinct variable.
    (@encode $value:tt $output:tt $variant:ident [$($bound:ident)*] $first:ty, $($rest:ty,)*) => {
        $crate::__expand_variant!(@encode $value $output $variant [$($bound)* element] $($rest,)*)
    };
    (@encode $value:tt $output:tt $variant:ident [$($bound:ident)*]) => {
        if let Self::$variant($($bound),*) = $value {
            $($crate::Data::encode($bound, $output);)*
        }
    };
}

#[doc(hidden)]
#[macro_export]
macro_rules! __expand_event {
    (@field $name:ident $field:ident topic) => {
        $crate::__declare_in_abi!(
            "meterchain.topics",
            $crate::abi::Declaration::Topic(stringify!($name), stringify!($field))
        );
    };
    (@field $name:ident $field:ident $($other_attribute:tt)*) => {};
    (
        $(#[$attribute:meta])* $visibility:vis struct $name:ident {
            $($(#[$($field_attribute:tt)*])* $field_visibility:vis $field:ident: $field_type:ty),+
            $(,)?
        }
    ) => {
        $($($crate::__expand_event!(@field $name $field $($field_attribute)*);)*)+

        impl $crate::Event for $name {
            const NAME: $crate::Name = $crate::abi::get_event_name(stringify!($name));
            const PROJECT: Option<&'static str> = $crate::__get_project!();

            $crate::__keep_in_dependency! {
                #[cfg(target_arch = "wasm32")]
                fn emit(&self) {
                    $crate::__guard_in_dependency!(
                        "emit of the event ", stringify!($name), " of another project; declare it in this one"
                    ).inspect(|guard| guard());
                }
            }
        }

        $crate::__declare_in_abi!($crate::abi::Declaration::Event(
            <$name as $crate::Data>::TYPE
        ));
    };
    ($($item:tt)*) => {
        compile_error!("#[derive(Event)] needs a struct with named fields");
    };
}

#[doc(hidden)]
#[macro_export]
macro_rules! __expand_error {
    (
        $(#[$attribute:meta])* $visibility:vis enum $name:ident {
            $($(#[$variant_attribute:meta])* $variant:ident = $code:literal),+ $(,)?
        }
    ) => {
        impl $crate::ContractError for $name {
            fn get_code(&self) -> u32 {
                // Receipts would show the name that this module's ABI has for the code.
                $crate::__guard_in_dependency!(
                    "abort with the error ", stringify!($name), " of another project; declare it in this one"
                ).inspect(|guard| guard());
                match self { $(Self::$variant => $code),+ }
            }

            fn get_project(&self) -> Option<&'static str> {
                $crate::__get_project!()
            }
        }

        $($crate::__declare_in_abi!($crate::abi::Declaration::Error(stringify!($variant), $code));)+
    };
    ($($item:tt)*) => {
        compile_error!("#[derive(ContractError)] needs an enum with variants like `SoldOut = 1`");
    };
}

/// The package that declares a type. A test's own type can stand for that of any contract, so it has none.
#[doc(hidden)]
#[macro_export]
macro_rules! __get_project {
    () => {
        match option_env!("CARGO_TARGET_TMPDIR") {
            Some(_) => None,
            None => option_env!("CARGO_PKG_NAME"),
        }
    };
}
