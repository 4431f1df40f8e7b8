//! `meterchain contract`: from a new project to a deployed contract.

pub mod activation;
mod build_indexes;
mod call;
mod deploy;
mod draw_paths;
mod harness;
pub mod index_identity;
pub mod module;
mod project;
mod query;
mod scaffold;
mod scheduled_calls;
mod serve;
mod toolchain;
mod view;

use std::path::PathBuf;

use meterchain_types::{Hash, Name, PROTOCOL_VERSION};
use serde_json::json;

use self::project::Project;
use crate::delegation::PauseCommand;
use crate::output::Output;
use crate::runtime::block_on;

#[derive(clap::Subcommand)]
pub enum ContractCommand {
    /// Creates the project ./NAME, with a small game, its tests, its page and a copy of the SDK
    New {
        /// The name of the package, the contract and its account
        name: Name,
    },
    /// Builds the project in the working directory to NAME.wasm, with overflow checks on
    Build {
        /// The version of the chain; a build for version 1 has no panic or log messages
        #[arg(long, value_name = "N", default_value_t = PROTOCOL_VERSION, value_parser = clap::value_parser!(u32).range(1..=i64::from(PROTOCOL_VERSION)))]
        protocol_version: u32,
    },
    /// Builds the project and runs its tests on the node's engine
    Test {
        /// Tests this module instead of building one
        #[arg(long, value_name = "FILE")]
        module: Option<PathBuf>,
        /// Arguments for `cargo test`, such as a name filter
        cargo_arguments: Vec<String>,
    },
    /// Builds the project, deploys or upgrades it, waits until the code is active, and builds its indexes
    Deploy(deploy::DeployOptions),
    /// Continues the build of new and changed indexes, which refuse reads until they are complete
    BuildIndexes(build_indexes::BuildIndexesOptions),
    /// Sends an action and waits until it is final
    Call(call::CallOptions),
    /// Prints the result of a view, which needs no sender and costs nothing
    View(view::ViewOptions),
    #[command(flatten)]
    Pause(PauseCommand),
    /// Prints a contract's ABI or its rows
    Query(query::QueryOptions),
    /// Prints the calls that a contract has scheduled and that have not taken effect
    ListScheduled(scheduled_calls::ListScheduledOptions),
    /// Removes a scheduled call that can never succeed, without running it
    CancelScheduled(scheduled_calls::CancelScheduledOptions),
    /// Serves the pages in ./web on loopback, and forwards every other request to a node
    Serve(serve::ServeOptions),
    /// Serves the SDK's `TestChain` on stdin and stdout
    #[command(hide = true)]
    Harness,
}

impl ContractCommand {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::New { name } => {
                scaffold::create_project(name)?;
                let text = format!("created {name}; next: cd {name} && meterchain contract test");
                output.print_result(&json!({ "directory": name }), text)
            }
            Self::Build { protocol_version } => {
                let path = Project::find_current()?.build_module(protocol_version)?;
                let code = std::fs::read(&path)?;
                let result = json!({ "path": path, "size_bytes": code.len(), "code_hash": Hash::of_bytes(&code) });
                output.print_result(
                    &result,
                    format!("wrote {} ({} bytes)", path.display(), code.len()),
                )
            }
            Self::Test {
                module,
                cargo_arguments,
            } => {
                let project = Project::find_current()?;
                let module = module.map_or_else(|| project.build_module(PROTOCOL_VERSION), Ok)?;
                project.run_tests(&module, &cargo_arguments, output)?;
                output.print_result(&json!({ "passed": true }), "the tests passed")
            }
            Self::Deploy(options) => block_on(options.run(output)),
            Self::BuildIndexes(options) => block_on(options.run(output)),
            Self::Call(options) => block_on(options.run(output)),
            Self::View(options) => block_on(options.run(output)),
            Self::Pause(command) => block_on(command.run(output)),
            Self::Query(options) => block_on(options.run(output)),
            Self::ListScheduled(options) => block_on(options.run(output)),
            Self::CancelScheduled(options) => block_on(options.run(output)),
            Self::Serve(options) => block_on(options.run(output)),
            Self::Harness => harness::serve_requests(),
        }
    }
}
