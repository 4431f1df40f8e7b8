//! `contract harness`: serves one `TestChain` of the SDK on stdin and stdout.

mod envelope;
mod sandbox;
mod scripted_source;

use std::io::{self, BufRead};

use meterchain_sdk::testing::protocol::{self, RequestKind, VERSION, read_frame, write_frame};
use meterchain_state::State;

use self::sandbox::Sandbox;

pub fn serve_requests() -> anyhow::Result<()> {
    let (input, output) = (&mut io::stdin().lock(), &mut io::stdout().lock());
    let mut sandbox = Sandbox::from_state(State::empty())?;
    write_frame(output, &VERSION)?;
    while !input.fill_buf()?.is_empty() {
        match read_frame(input)? {
            RequestKind::Deploy => write_frame(
                output,
                &sandbox
                    .deploy_contract(read_frame(input)?)
                    .err()
                    .map(|error| error.to_string()),
            ),
            RequestKind::LoadSnapshot => {
                let path: String = read_frame(input)?;
                let response = match Sandbox::from_snapshot(path.as_ref()) {
                    Ok((loaded, position)) => {
                        sandbox = loaded;
                        protocol::LoadResult::Loaded(position)
                    }
                    Err(error) => protocol::LoadResult::Failed(format!("{error:#}")),
                };
                write_frame(output, &response)
            }
            RequestKind::GetRow => write_frame(output, &sandbox.get_row(read_frame(input)?)?),
            RequestKind::SetRow => write_frame(output, &sandbox.set_row(read_frame(input)?)?),
            RequestKind::CreateAccount => {
                write_frame(output, &sandbox.create_account(read_frame(input)?)?)
            }
            RequestKind::SetDrawLimit => {
                write_frame(output, &sandbox.set_draw_limit(read_frame(input)?)?)
            }
            RequestKind::SetEnvelope => {
                sandbox.envelope = read_frame(input)?;
                write_frame(output, &())
            }
            RequestKind::GetFailedCallIndex => {
                read_frame::<()>(input)?;
                write_frame(output, &sandbox.failed_call_index)
            }
            RequestKind::RunScheduledCalls => {
                write_frame(output, &sandbox.run_scheduled_calls(read_frame(input)?)?)
            }
            RequestKind::GetDueSlot => {
                write_frame(output, &sandbox.get_due_slot(read_frame(input)?)?)
            }
            RequestKind::SetPaused => write_frame(output, &sandbox.set_paused(read_frame(input)?)?),
            RequestKind::SettleTicket => {
                write_frame(output, &sandbox.settle_ticket(read_frame(input)?)?)
            }
            RequestKind::GetDiagnostics => {
                read_frame::<()>(input)?;
                write_frame(output, &sandbox.diagnostics)
            }
            RequestKind::GetBill => {
                read_frame::<()>(input)?;
                write_frame(output, &sandbox.bill)
            }
            RequestKind::TakeAbortingContracts => {
                read_frame::<()>(input)?;
                write_frame(output, &std::mem::take(&mut sandbox.aborting_contracts))
            }
            RequestKind::Execute => {
                write_frame(output, &sandbox.run_transaction(read_frame(input)?)?)
            }
        }?;
    }
    Ok(())
}
