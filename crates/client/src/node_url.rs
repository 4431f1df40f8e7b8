//! A node's URL, whose HTTP Basic credentials reach requests but no message.

use std::fmt;

use reqwest::Url;

use crate::ClientError;

/// The two forms of a node's URL. Neither has a trailing slash.
pub(crate) struct NodeUrl {
    pub public: String,
    pub with_credentials: RequestUrl,
}

impl NodeUrl {
    /// Parses `text`, in which `http://` is optional.
    pub fn parse(text: &str) -> Result<Self, ClientError> {
        let text = text.trim();
        let create_error = || ClientError::InvalidUrl {
            url: mask_credentials(text),
        };
        let url = match text.contains("://") {
            true => Url::parse(text),
            false => Url::parse(&format!("http://{text}")),
        };
        let url = url.map_err(|_| create_error())?;
        let mut public = url.clone();
        (public.set_password(None).and(public.set_username(""))).map_err(|()| create_error())?;
        // An unescaped `/`, `?` or `#` in a password moves the password out of the URL's user part.
        if !matches!(url.scheme(), "http" | "https") || public.as_str().contains('@') {
            return Err(create_error());
        }
        let format_url = |url: Url| url.as_str().trim_end_matches('/').to_owned();
        Ok(Self {
            public: format_url(public),
            with_credentials: RequestUrl(format_url(url)),
        })
    }
}

/// A URL that may have a password, and therefore cannot be formatted.
#[derive(Clone)]
pub(crate) struct RequestUrl(String);

impl RequestUrl {
    pub fn join_path(&self, path: &str) -> String {
        format!("{}{path}", self.0)
    }
}

impl fmt::Debug for RequestUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("RequestUrl")
    }
}

/// Masks every part of the invalid URL `text` that can be a password. A list of URLs is split at
/// commas, so `text` can also end inside one.
fn mask_credentials(text: &str) -> String {
    if let Some((_, address)) = text.rsplit_once('@') {
        return format!("***@{address}");
    }
    let host_index = text.find("://").map_or(0, |index| index + "://".len());
    match text[host_index..].find(':') {
        Some(index) => format!("{}:***", &text[..host_index + index]),
        None => text.to_owned(),
    }
}
