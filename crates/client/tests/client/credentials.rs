use std::error::Error;

use axum::Router;
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, StatusCode};
use meterchain_client::{ClientError, NodeClient};

const PASSWORD: &str = "hunter2";

fn assert_no_password(error: &ClientError) {
    let text = format!("{error} {error:?} {:?}", error.source());
    assert!(!text.contains(PASSWORD), "{text}");
}

#[tokio::test]
async fn password_reaches_the_proxy_but_no_error() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let router = Router::new().fallback(async |headers: HeaderMap| {
        match headers[AUTHORIZATION] == "Basic cmVhZGVyOmh1bnRlcjI=" {
            true => StatusCode::OK,
            false => StatusCode::UNAUTHORIZED,
        }
    });
    tokio::spawn(async { axum::serve(listener, router).await });

    let reader = NodeClient::new(&format!("reader:{PASSWORD}@{address}")).unwrap();
    reader.get_bytes("/v1/status").await.unwrap();
    assert_eq!(reader.url(), format!("http://{address}"));
    assert!(!format!("{reader:?}").contains(PASSWORD));

    // The second URL fails in the TLS handshake or earlier.
    for scheme in ["http", "https"] {
        let error = match NodeClient::new(&format!("{scheme}://other:{PASSWORD}@{address}")) {
            Ok(node) => node.get_bytes("/v1/status").await.unwrap_err(),
            Err(error) => error,
        };
        assert!(error.to_string().contains(&address.to_string()), "{error}");
        assert_no_password(&error);
    }
}

#[test]
fn invalid_url_is_reported_without_its_password() {
    for url in [
        format!("ftp://reader:{PASSWORD}@node.test"),
        format!("http://reader:{PASSWORD}@node.test:99999"),
        format!("http://reader:1/{PASSWORD}@node.test"),
        format!("http://reader:#{PASSWORD}@node.test"),
        format!("http://reader:{PASSWORD}"),
    ] {
        assert_no_password(&NodeClient::new(&url).unwrap_err());
    }
}
