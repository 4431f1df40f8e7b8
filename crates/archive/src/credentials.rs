//! The file that holds an S3 key. No error repeats its content.

use rusty_s3::Credentials;

const NAMES: [&str; 3] = [
    "AWS_ACCESS_KEY_ID",
    "AWS_SECRET_ACCESS_KEY",
    "AWS_SESSION_TOKEN",
];

/// Parses the two bare values, or the assignments of an environment file or of one AWS profile.
pub fn parse_credentials(text: &str) -> Result<Credentials, String> {
    let (mut named_values, mut bare_values) = ([None; NAMES.len()], Vec::new());
    for line in text.trim_start_matches('\u{feff}').lines().map(str::trim) {
        if line.starts_with(['#', '[']) {
            continue;
        }
        let assignment = line.trim_start_matches("export ").split_once('=');
        let (name, value) = assignment.unwrap_or_default();
        match (NAMES.iter()).position(|known| known.eq_ignore_ascii_case(name.trim())) {
            Some(index) if named_values[index].is_some() => {
                return Err(format!("it sets {} twice", NAMES[index]));
            }
            Some(index) => named_values[index] = Some(value.trim().trim_matches(['"', '\''])),
            None => bare_values.extend(line.split_whitespace()),
        }
    }
    let is_valid =
        |value: &str| !value.is_empty() && value.bytes().all(|byte| byte.is_ascii_graphic());
    let (key_id, secret, token) = match (named_values, &bare_values[..]) {
        // Other settings, such as a region, can stand beside these.
        ([Some(key_id), Some(secret), token], _) => (key_id, secret, token),
        ([None, None, None], [key_id, secret]) if !key_id.contains(['=', ',', ':', '"']) => {
            (*key_id, *secret, None)
        }
        _ => ("", "", None),
    };
    if !is_valid(key_id) || !is_valid(secret) {
        return Err(format!(
            "expected the access key id and the secret key, either separated by white space or as the lines {}=... and {}=...",
            NAMES[0], NAMES[1]
        ));
    }
    Ok(match token {
        Some(token) => Credentials::new_with_token(key_id, secret, token),
        None => Credentials::new(key_id, secret),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usual_spellings_give_the_same_key_and_others_are_refused() {
        for text in [
            "ID s/3+t=",
            "\u{feff}ID\r\ns/3+t=\r\n",
            "AWS_SECRET_ACCESS_KEY=s/3+t=\nAWS_ACCESS_KEY_ID=ID\nAWS_REGION=local",
            "# archive\nexport AWS_ACCESS_KEY_ID=\"ID\"\nexport AWS_SECRET_ACCESS_KEY='s/3+t='",
            "[default]\naws_access_key_id = ID\naws_secret_access_key = s/3+t=",
        ] {
            let credentials = parse_credentials(text).unwrap();
            assert_eq!((credentials.key(), credentials.secret()), ("ID", "s/3+t="));
        }
        for text in [
            "",
            "ID:s/3+t=",
            "AWS_ACCESS_KEY_ID=ID\ns/3+t=",
            "ACCESS_KEY=ID\nSECRET_KEY=s/3+t=",
            "[a]\naws_access_key_id=ID\naws_secret_access_key=s/3+t=\n[b]\naws_access_key_id=ID",
        ] {
            assert!(
                !parse_credentials(text).unwrap_err().contains("s/3"),
                "{text}"
            );
        }
    }
}
