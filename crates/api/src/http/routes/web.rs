//! The explorer, the game and the client bundle. `npm run build` writes their files.

use axum::Router;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use meterchain_types::Hash;

/// Forbids inline scripts, framing, and every request to another origin.
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const HTML: &str = "text/html; charset=utf-8";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

struct WebFile {
    name: &'static str,
    content_type: &'static str,
    content: &'static [u8],
}

macro_rules! embed_files {
    ($($name:literal: $content_type:expr),* $(,)?) => {
        &[$(WebFile {
            name: $name,
            content_type: $content_type,
            content: include_bytes!(concat!("../../../../../web/dist/", $name)),
        }),*]
    };
}

const FILES: &[WebFile] = embed_files!(
    "client.js": JAVASCRIPT,
    "explorer.html": HTML,
    "explorer.js": JAVASCRIPT,
    "game.html": HTML,
    "game.js": JAVASCRIPT,
    "icon.svg": "image/svg+xml",
    "licenses.txt": "text/plain; charset=utf-8",
    "style.css": "text/css; charset=utf-8",
);

/// All links and redirects are relative, so a reverse proxy may add a path prefix.
pub fn create_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let mut router = Router::new()
        .route("/", get(Redirect::temporary("explorer")))
        .route("/explorer/", get(Redirect::temporary("../explorer")))
        .route("/game/", get(Redirect::temporary("../game")));
    for file in FILES {
        let entity_tag = format!("\"{}\"", Hash::of_bytes(file.content));
        router = router.route(
            &format!("/{}", file.name.trim_end_matches(".html")),
            get(move |headers: HeaderMap| async move { serve_file(file, &entity_tag, &headers) }),
        );
    }
    router
}

fn serve_file(file: &WebFile, entity_tag: &str, request_headers: &HeaderMap) -> Response {
    let headers = [
        (header::CONTENT_TYPE, file.content_type),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-cache"),
        (header::ETAG, entity_tag),
    ];
    match request_headers.get(header::IF_NONE_MATCH) {
        Some(cached_tag) if cached_tag == entity_tag => {
            (StatusCode::NOT_MODIFIED, headers).into_response()
        }
        _ => (headers, file.content).into_response(),
    }
}
