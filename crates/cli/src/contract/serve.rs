//! `contract serve`: a development server that puts a project's pages and a node on one origin.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::any;
use axum::serve::ListenerExt;
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use serde_json::json;
use tokio::net::TcpListener;
use tower_http::services::ServeDir;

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
        let node_url = network
            .client
            .request_any(|node| async { Ok(node.url().to_owned()) })
            .await?;
        let port = self.port.unwrap_or(0);
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))
            .await
            .with_context(|| format!("cannot listen on port {port}"))?;
        let url = format!("http://{}", listener.local_addr()?);
        let listener = listener.tap_io(|stream| {
            if let Err(error) = stream.set_nodelay(true) {
                tracing::debug!("cannot set TCP_NODELAY: {error}");
            }
        });

        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        let proxy = any(move |request: Request| async move {
            forward_request(&client, &node_url, request)
                .await
                .map_err(|error| (StatusCode::BAD_GATEWAY, format!("{error:#}")))
        });
        let files = ServeDir::new(&self.directory)
            .call_fallback_on_method_not_allowed(true)
            .fallback(proxy);
        let router = Router::new()
            .fallback_service(files)
            .layer(axum::middleware::map_response(disable_caching));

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

async fn forward_request(
    client: &Client<HttpConnector, Body>,
    node_url: &str,
    mut request: Request,
) -> Result<Response> {
    let target = request.uri().path_and_query().map(|path| path.as_str());
    let target = target.filter(|path| path.starts_with('/'));
    *request.uri_mut() = format!("{node_url}{}", target.unwrap_or("/")).parse()?;
    let response = client.request(request).await;
    Ok(response
        .with_context(|| format!("cannot reach {node_url}"))?
        .into_response())
}
