"""Packages 100 locales for three platforms. One of the 300 threads fails: docs/tutorial.md finds out why."""

PLATFORMS = ["linux", "windows", "macos"]
LANGUAGES = ["de", "en", "es", "fr", "it", "ja", "ko", "nl", "pl", "pt"]
REGIONS = ["AR", "BE", "BR", "CA", "CH", "DE", "FR", "GB", "JP", "US"]
LOCALES = [language + "_" + region for language in LANGUAGES for region in REGIONS]
CATALOGS = {language: "catalogs/%s.po" % language for language in LANGUAGES}

# The names that an installer expects, where they differ from the locale.
ALIASES = {
    "linux": {},
    "windows": {"en_GB": "en_UK", "pt_BR": "pt-BR"},
    "macos": {"ja_JP": "ja"},
}

def find_catalog(name):
    language = name.split("_")[0]
    return CATALOGS[language]

def package_locale(platform, locale):
    name = ALIASES[platform].get(locale, locale)
    catalog = find_catalog(name)
    result = run_command(["sh", "-c", 'echo "$1 $2" > package', "sh", name, catalog], outputs = ["package"])
    return result.outputs["package"]

def main():
    threads = [
        spawn_thread(package_locale, platform, locale, name = platform + "/" + locale, labels = {"os": platform})
        for platform in PLATFORMS
        for locale in LOCALES
    ]
    packages = {"%d.package" % index: join_thread(thread) for index, thread in enumerate(threads)}
    return {"locales": run_command(["sh", "-c", "sort *.package > locales"], inputs = packages, outputs = ["locales"]).outputs["locales"]}
