// Says why a page's modules cannot run, and plays the stream as plain HLS if that can be had. guard.js calls it.
// It can use none of the page's other scripts, so it has its own sentences.

(function () {
  /** @type {Record<string, Record<string, string>>} */
  var LANGUAGES = {
    en: {
      label: "Cannot start", unverified: "Not verified",
      old: "This browser is too old for this page. Try a newer one.",
      file: "The page was opened as a file, and must come from a web server.",
      sandbox: "The site around this frame does not let it run. Its sandbox attribute needs allow-same-origin.",
      link: "Open it in a window of its own.",
      other: "This browser has stopped the page. Try another one. It reports:"
    },
    es: {
      label: "No puede arrancar", unverified: "Sin verificar",
      old: "Este navegador es demasiado antiguo para esta página. Prueba uno más reciente.",
      file: "La página se abrió como archivo, y tiene que venir de un servidor web.",
      sandbox: "El sitio que rodea este marco no lo deja funcionar. Su atributo sandbox necesita allow-same-origin.",
      link: "Ábrela en su propia ventana.",
      other: "Este navegador ha detenido la página. Prueba otro. Informa de esto:"
    },
    fr: {
      label: "Démarrage impossible", unverified: "Non vérifié",
      old: "Ce navigateur est trop ancien pour cette page. Essayez-en un plus récent.",
      file: "La page a été ouverte comme un fichier, et doit venir d'un serveur web.",
      sandbox: "Le site qui entoure ce cadre l'empêche de fonctionner. Son attribut sandbox doit contenir allow-same-origin.",
      link: "Ouvrez-la dans sa propre fenêtre.",
      other: "Ce navigateur a arrêté la page. Essayez-en un autre. Il signale :"
    },
    ar: {
      label: "تعذّر البدء", unverified: "غير متحقَّق منه",
      old: "هذا المتصفح أقدم من أن يعرض هذه الصفحة. جرّب متصفحًا أحدث.",
      file: "فُتحت الصفحة كملف، ويجب أن تأتي من خادم ويب.",
      sandbox: "الموقع المحيط بهذا الإطار لا يسمح له بالعمل. تحتاج السمة sandbox فيه إلى allow-same-origin.",
      link: "افتحها في نافذة مستقلة.",
      other: "أوقف هذا المتصفح الصفحة. جرّب متصفحًا آخر. وهذا ما أبلغ عنه:"
    }
  };

  var folder = /** @type {HTMLScriptElement} */ (document.currentScript).src.replace(/[^/]*$/, "");
  var tags = [(/[?&]lang=(\w+)/.exec(location.search) || [])[1] || ""].concat(navigator.languages || [navigator.language]);
  var code = tags.map(function (tag) { return tag.slice(0, 2).toLowerCase(); }).filter(function (tag) { return tag in LANGUAGES; })[0];
  var words = LANGUAGES[code || "en"];

  /** @param {string} id @param {string} text */
  function write(id, text) {
    var element = document.getElementById(id);
    if (element) element.textContent = text;
    if (element) element.dir = "auto";
    return element;
  }

  /** @param {string} label @param {Tone} tone */
  function say(label, tone) {
    var state = write("state", label);
    if (state) state.setAttribute("data-tone", tone);
  }

  /** Plays by the browser's own HLS, which televisions have, or else with hls.js. @param {HTMLVideoElement} video @param {string} playlist */
  function play(video, playlist) {
    video.autoplay = video.controls = true;
    video.addEventListener("playing", function () {
      say(words.unverified, "notice");
      /** @type {HTMLElement} */ (document.getElementById("curtain")).hidden = true;
    });
    if (video.canPlayType("application/vnd.apple.mpegurl")) {
      video.onerror = function () { setTimeout(function () { video.load(); }, 5000); };
      video.src = playlist;
      return;
    }
    var library = document.head.appendChild(document.createElement("script"));
    library.onload = function () {
      var hls = new Hls({ enableWorker: false });
      hls.loadSource(playlist);
      hls.attachMedia(video);
    };
    library.src = folder + "vendor/hls.light.min.js";
  }

  self.umbraFallBack = function () {
    var cause = self.umbraCannotStart || "", why = words[cause] || words.other + " " + cause;
    say(words.label, "critical");
    var broadcast = document.getElementById("broadcast"), video = document.querySelector("video");
    var note = write("curtain-detail", why) || write("warnings", why);
    if (note && cause === "sandbox") {
      var link = note.appendChild(document.createElement("div")).appendChild(document.createElement("a"));
      link.textContent = words.link;
      link.href = location.href;
      link.target = "_blank";
    }
    var gateway = broadcast && !/[?&]replay/.test(location.search) && JSON.parse(broadcast.textContent || "").gateway;
    if (video && gateway) play(video, gateway);
  };
  if (self.umbraCannotStart) self.umbraFallBack();
})();
