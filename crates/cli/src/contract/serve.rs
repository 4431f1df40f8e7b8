//! `contract serve`: a development server that puts a project's pages and a node on one origin.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::response::{IntoResponse, Response};
use axum::serve::ListenerExt;
use serde_json::json;
use tokio::net::TcpListener;
use tower_http::services::ServeDir;

use crate::node_proxy::{create_proxy, set_nodelay};
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::runtime::run_until_interrupted;

#[derive(clap::Args)]
pub struct ServeOptions {
    /// The directory of the pages
    #[arg(default_value = "web")]
    directory: PathBuf,
    /// The loopback port [default: a free one]
    #[arg(long)]
    port: Option<u16>,
    #[command(flatten)]
    network: NetworkOptions,
}

impl ServeOptions {
    pub async fn run(self, output: Output) -> Result<()> {
        let directory = self.directory.display();
        ensure!(self.directory.is_dir(), "{directory} is not a directory");
        let network = self.network.connect().await?;
        let proxy = create_proxy(&network).await?;
        let port = self.port.unwrap_or(0);
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))
            .await
            .with_context(|| format!("cannot listen on port {port}"))?;
        let url = format!("http://{}", listener.local_addr()?);
        let listener = listener.tap_io(set_nodelay);

        let files = ServeDir::new(&self.directory)
            .call_fallback_on_method_not_allowed(true)
            .fallback(proxy);
        let router = Router::new()
            .fallback_service(files)
            .layer(axum::middleware::map_response(disable_caching))
            .into_make_service_with_connect_info::<SocketAddr>();

        let serve_requests = async {
            output.print_result(
                &json!({ "url": url }),
                format!("serving {directory} at {url}/ until Ctrl-C\nexplorer: {url}/explorer"),
            )?;
            Ok(axum::serve(listener, router).await?)
        };
        run_until_interrupted(serve_requests).await.map(drop)
    }
}

/// Makes a reload show the latest edit.
async fn disable_caching(response: Response) -> impl IntoResponse {
    ([("cache-control", "no-store")], response)
}
